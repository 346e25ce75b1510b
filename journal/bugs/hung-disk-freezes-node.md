# A hung disk can freeze its whole node

**Found by** [a test of the speed work](../speed-work-checked.md#a-page-fault-on-a-hung-disk).

**Cause.** Pages that were read in the last 40 s are read again through a mapping. If one has left the cache, the fault holds up the collection of garbage for as long as the disk hangs.

**Fix, in part.** While any read, write or sync has lasted over a second, no page is trusted. A node syncs every two seconds, so pages that go more than three seconds into a hang do no harm.

**Cost.** A timer for each such call. After a stall, each page is first read by a system call again.

**Test.** `TestNothingIsReadFromAMappingWhileTheDiskHangs`, with a pipe for the disk. No real disk was made to hang.

**Open.** The pages may go first: `TestKnownIssueOfPagesThatHaveLeftTheCache`.

| way to end it | why not |
|---|---|
| No mappings | Questions would take [13 to 23% more](../mapped-files.md#what-it-gains), and the headline is at its limit beside a dead node. That would refuse questions after one fault, to spare a useless node after two |
| Copy while Go counts the thread as in a system call | A read error there is fatal to the process |
| Lock the pages | The usual limit is 8 MiB |
| End the trust whenever the kernel reclaims anything | A full cache does that all the time |
