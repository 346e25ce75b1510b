# A chosen step got a sliver of a second bucket

**Found by** an outside test of the page at 0db567d4.

**Showed as** two buckets from `now-2h` to `now-1h` by the hour.

**Cause.** Relative ends were rounded outward to less than the step.

**Fix.** With a chosen step they are rounded to that step, or not at all.

**Test.** `TestPageInUse`, in the part "what a click or a download keeps". It fails at 0db567d4.
