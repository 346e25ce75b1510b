# A restore during an upgrade refused only after five minutes

**Found by** a tester of upgrades.

**Cause.** Nodes refuse a restore with 503 until all are upgraded, and the command retries any 503 for five minutes, to outlast restarts.

**Fix.** The restore first asks whether the upgrade has ended. It gives that ten seconds, since the leader takes a moment to notice, and then names the cause (`backup/declare.go`).

**Test.** `TestARestoreSendsNothingToAnArchiveThatIsBeingUpgraded` failed before. On processes it refused after 11 s with one node of f8b9c46 left, and succeeded right after that was upgraded.
