# The output of vmstat was refused

**Found by** a tester of imports at 9fe1344d.

**Showed as.** Every `vmstat -t` stopped the import, unless its column `us` was ignored.

**Cause.** Since 6fd30580 that heading passed for the microseconds of the time. The test of that form did not catch it.

**Fix.** `us` right before `sy` is a share of the processor.

**Test.** `TestVmstatsUserTimeIsNoPartOfTheTime`. It fails without the fix.

**Cost.** None known.
