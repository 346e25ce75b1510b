# A rule's series with a `replica` label of its own passed for absent

**Found by** a test of the mends to the relay and the spool, at 19aa9cf0.

**Showed as** a complete 0 for 8. It came with the mend for a late first `up` of a twin.

**Cause.** `hostOf` took such samples for a twin's, for ever.

**Fix.** That mend is undone. A limit of 12 seconds was tried first, but would have left a wrong total for that long.

**Test.** Its script in `e2e/known`, which fails without the fix.
