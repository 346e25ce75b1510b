# A failed conversion of a spool cost the readings taken after it

**Found by** an outside test of upgrades at f8b9c46 (`operator/failed-spool-upgrade-loses-readings`).

**Showed as.** An upgraded agent had no room to convert its spool, and exited. The earlier agent was started again, and spooled
readings without a link. The next upgrade deleted them.

**Cause.** The database was renamed before the copy had succeeded, so the earlier agent began a second one, which the next
conversion took for a half-made copy.

**Fix.** The log is made in a folder of its own, and one rename puts its head in the place of the database. If f8b9c46 has already
left two databases, both are converted.

**Test.** `TestAFailedConversionLeavesTheDatabaseInPlace` and `TestASecondDatabaseBesideAFailedConversionIsKeptToo`. They failed
before.
