# A refused profile exhausted a node

**Found by** an outside test of guards at 0db567d4.

**Showed as.** 32 declarations of 3 KB, each over the limit on patterns, killed a node of 2 GiB.

**Cause.** A pattern was written out and compiled before its size was compared with the limit.

**Fix.** Its steps are counted on the parsed form first, and a declaration reserves the memory for its patterns. See [the
entry](../weighed-series.md).

**Test.** `TestShortPatternsTakeLittleMemory`, and the script `e2e/known/scripts/limits/refused-profile-exhausts-node.py`.
