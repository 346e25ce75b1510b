# A change between two restores retracted true readings

**Found by** a tester of restores at 15bab840, who also wrote the fix. A regression of [this fix](older-backup-undoes-reset-in-planned-term.md), and in no release.

**Showed as.** A term began just after a backup. Within ten minutes that was restored, the machine was relabelled or retired, and a newer backup was restored. The term's readings were retracted, though nothing had been reset.

**Cause.** A term has no holes after its end. That passed for facts in the future, which only a wrong clock can stamp.

**Fix.** Such facts are sought only up to the end that the archive has for the term (`backup/planned.go`).

**Test.** `TestATermThatEndsBetweenTwoRestoresKeepsItsReadings` failed before. [A fast clock](fast-clock-between-restores-retracts-readings.md) still has the same effect.
