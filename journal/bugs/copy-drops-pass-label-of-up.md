# A copy dropped a passed label that only the up had

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 0 for 10.

**Cause.** A label that the series lack is taken off the target, and the machine's labels were read from that.

**Fix.** They are read from the `up` too.

**Test.** `label-that-only-the-up-has`, in `TestAllThatACopySeesIsCovered`, failed before.
