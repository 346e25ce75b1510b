# A snapshot with memory beside a dead peer

| | history | true answer |
|---|---|---|
| wrong | C is cut off. A gets a snapshot with its memory. A and B save a reading. B dies, A is put back, and C is reached again | has the reading |
| plain | C is cut off. A is paused, B dies, A wakes, and C is reached again | lacks it, since nobody saved it |

**The bytes.** A has the same memory and disk. C has had nothing from A or B since the snapshot, so its stamps are all ones that A has issued. Only B knows more, and B says nothing.
To refuse would stop a shard whenever one node dies after another was briefly cut off, which P7 forbids. It is the same while B is only cut off from both.

**Tried.** Stamps end every history in which C has had one frame from A since the snapshot, or in which B is reached. A hypervisor's generation id would be new bytes. It is optional, Linux passes it to no ordinary
process, and we did not build on it. A jump of the clock follows a pause too.

**What ends it.** B's return. If its process has lasted, A starts again at their first greeting. Otherwise B's progress file shows A up, or B's own start gives A the reading. Do not revert a node while another is down.

**Shown by** `TestOpenAProcessThatIsPutBackBesideADeadPeerAnswersThePast`.

**A second reader** agrees. A's dead connections to B end alike in both histories, and C's stamps are the same. Only the client that had the acknowledgement knows more, and the one that asks may be another.
A hypervisor's generation id does differ where there is one, so the argument is about what an ordinary process can read.
