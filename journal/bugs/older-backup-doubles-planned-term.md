# An older backup doubled a planned term

**Found by** a tester of backups, at d5123e7. It came with the reset that keeps the past.

**How it showed.** A machine with a planned term was backed up, reset, and backed up again. Restored newest first, the planned term also came back as `m@START`, without an end, and so as a false tail.

**Cause.** The reset gives planned terms the next numbers, so the older backup's fitted nowhere.

**Fix.** A term that lay ahead at the backup is not declared again if the archive has it under a later number, with the same `since`, site and labels (`backup/reset.go`).

**Test.** `TestAnOlderBackupFindsThePlannedTermsThatAResetHasRenumbered`, with two planned terms, failed before. The script passes.
