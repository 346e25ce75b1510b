# A Producer does not learn that a hold is longer again (open)

**Found by** a tester of the fixes to the relay and the restore. The fix for a hold shorter than a producer's period caused it.

**Shows as.** A program samples every 3 s. Its hold goes to 1 s and back to 3 s, and totals stay at 2.667 to 8. They are wider, and never wrong. The bug before was a wrong answer, so that fix stays.

**Cause.** A `Source` learns of a hold only from a refusal, and nothing refuses a hold that is too short.

**What it takes.** A `Producer` that lists its machines now and then while that lasts. That was not tried.
