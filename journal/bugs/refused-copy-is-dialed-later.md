# A refused copy was dialed later

**Found by:** A tester of the fixes to the cluster.

**How it showed:** The copy of a data folder was started with a real address in `--peers`, and was refused. When the real node
stopped later, its peers dialed the copy. They exited as twins, or took the trial's readings into the real archive.

**Cause:** A node noted a caller's address before it judged the caller, kept it for ever, and dialed it once the known one failed.

**Fix:** An announced address counts only while the admitted process that gave it keeps its heartbeat connected. A link that finds
nobody also lets go of an address that no longer counts.

**Tests:** `TestARefusedCopyIsNeverDialed` failed before the fix.

**Notes:** A time limit was considered and not tried: a node that has moved opens no further connection, so its word would run
out while it is still needed. The rules for a start still read the revisions of refused callers, since a fork is a refusal.
