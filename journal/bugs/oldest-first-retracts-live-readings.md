# A newer backup retracted a returned producer's readings

**Found by** a tester of restores at 46e8341a. A regression of [this fix](older-backup-undoes-reset-in-planned-term.md), and in no release.

**Showed as.** A term began within ten minutes after a backup. That was restored, the agent connected, and a newer backup was restored. Those minutes were retracted, though nothing had been reset.

**Cause.** Whatever the archive had in a hole of the newer backup passed for something that a reset had dropped.

**Fix.** The minutes are retracted only if the two contradict each other, or the archive has facts in such a hole that still lie ahead (`backup/planned.go`).

**Test.** `TestANewerBackupRetractsOnlyWhatContradictsIt` failed before.

**Cost.** [A dropped reading in such a hole](oldest-first-keeps-dropped-reading.md) counts again, once its time has passed. That takes a wrong clock and a reset, and the loss took neither.
