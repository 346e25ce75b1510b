# An expired machine's void stopped backups

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A voided machine expired, and its name was given again. Every `backup --overwrite` then failed.

**Cause.** The comparison asked any machine of that name for the void, which has no end.

**Fix.** Nothing is asked of a machine that has expired.

**Test.** `TestAnExpiredMachinesVoidIsNotAskedOfItsNamesake`.
