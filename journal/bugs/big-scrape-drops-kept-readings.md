# A log made up a full disk

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** With scrapes of a megabyte, the kept readings were deleted for want of room, on a disk that had plenty.

**Cause.** Cleaning filled each new head with a copied value, and after 16 turns the commit failed with `ENOSPC`. My first guess was that only a large commit fails so, and the script still failed with that fix.

**Fix.** From the second turn on, nothing is cleaned if a spare file can be had.

**Test.** `TestACommitGetsRoomWhileLargeValuesAreBeingCopied` failed before.
