# A copy left out a retired machine

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** A machine was imported from CSV and retired, and later ran again. The copy ended with status 0, and the total was a complete 10 for 30.

**Cause.** A machine came back only if its retired term had the same target, and tails were made only beside such a target.

**Fix.** Anything that runs brings the machine back, also if it came back before `--from`. A target or stream that was ended by itself and runs again gets a tail from the one check after planning.

**Tests.** `TestAllThatACopySeesIsCovered`, in `retired-with-another-stream`, `ended-target-runs-again`, `ended-stream-runs-again`.
