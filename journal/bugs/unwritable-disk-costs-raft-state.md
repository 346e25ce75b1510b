# A disk that took no file passed for damaged Raft state

**Found by** an outside test with failing disks at 0db567d4.

**Showed as.** The node logged that its Raft state was damaged, moved it aside, and exited. It then had to take its votes and log from the others.

**Cause.** The Raft library makes a trial file when it opens its snapshots, and keeps only the text of the error. Whatever was not an error of the system counted as damage.

**Fix.** That call reads nothing, so its failure is never damage. The start fails, and says what to check.

**Test.** `TestADiskThatTakesNoFileHasDamagedNothing`.
