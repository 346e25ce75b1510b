# An upgrade together with a new `--site` split a machine in two

**Found by** an outside test of upgrades at f8b9c46 (`operator/upgrade-with-new-site-splits-machine`).

**Showed as.** The machine stayed a tail at its old site, and `NAME@SITE` was declared beside it.

**Cause.** Format 1 kept no site, and the conversion took the present flag for the old one.

**Fix.** A converted source's site is unknown until it is seen in a listing. A machine of its name at another site is taken for
its own if the stream began in the very slot in which the spool did, and then moves.

**Test.** `TestASpoolOfFormat1MayMoveAsItIsUpgraded`. It failed before.

**Cost and limits.** A machine whose first declaration came later than its first reading is not recognised, and takes `NAME@SITE`
as before.
