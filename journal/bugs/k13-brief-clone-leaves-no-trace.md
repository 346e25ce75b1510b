# A clone that stopped within a period left no trace

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`k13-brief-clone-leaves-no-trace`).

**Showed as.** It had a link and took a reading, and the total for that slot was 8 for 16, complete.

**Cause.** It held its first reading back for a period, and its declaration was the original's.

**Fix.** While an agent with a new or copied spool holds back, it asks 16 times a period for readings of its name since its own
start. One of those has the spare name declared at once.

**Test.** `a clone that has yet to send its first reading leaves a tail`, in `TestNamesAndStarts`. It failed before.

**Cost and limits.** A clone that is gone before the original's next reading, or that comes from a snapshot of the whole disk, is
still unseen until it sends. The other half of K13, a clone beside an original that has no link, is open. Two histories look the
same to the archive and to the agent: (a) the machine crashes, its disk is restored from an image, and it boots; (b) it loses its
link, and a clone boots from that image. In both, the old epoch falls silent and a new boot with an old spool begins another. Only
a person, or the original's return, tells them apart; a tail for both would make every reinstallation wait for an operator.

**Tried, and failed.** An agent with a copied spool declared its spare name whenever its name had earlier readings, and kept it. `k13-clone-passes-for-cut-off-original` passed, with 8 to 16. But with the original killed,
as before a restore from an image, the archive listed a machine that does not exist, and a true complete 8 became 8 to 16. Nothing ends that tail, and any time limit would bring the wrong total back for a longer outage. I took it out.

**Fixed later** by [a stand-in](../stand-ins.md), which the hardware's identity makes needless for a new installation.
