# A site that came and went before the first link crashed the agent

**Found by** an outside test of clients and connectors at a3e1e79a.

**Showed as.** A panic. After a restart, nothing was ever saved.

**Cause.** The spool moved a machine that it had just declared. At the other site, it took that for a namesake.

**Fix.** It stores a machine's listing before it moves it.

**Test.** `TestReadingsCountAtTheSiteWhereTheyWereTaken`.
