# A void without matchers took every machine

**Found by** an outside test of the Python client.

**Showed as.** `void({}, …)` voided the archive.

**Cause.** Only an empty text was refused, and not `{}`.

**Fix.** The archive refuses both.

**Test.** `TestAVoidBySiteEndsWhereItsMachineLeaves`, and the Python client's test of voids.
