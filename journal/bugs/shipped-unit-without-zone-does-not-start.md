# A node without a zone did not start from the shipped unit

**Found by** a tester of the fixes to guards.

**Showed as.** The unit passes `--zone=${ZONE}`. With no zone, the node exited with "--zone is empty". `--by ''` was refused too.

**Cause.** The fix of `empty-site-gives-all-sites` refused every empty flag, also those for which empty has a meaning.

**Fix.** `--zone` and `--by` may be empty. The unit is unchanged, since installed copies must keep working.

**Test.** `TestEmptyFlagsThatMeanNoneAreTaken`. It fails without the fix. systemd itself was not run.
