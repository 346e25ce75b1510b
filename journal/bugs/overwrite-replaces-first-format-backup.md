# A new cluster's backup replaced a lost one's of the first format

**Found by** a tester of the operator's tools. It was in f8b9c46 too.

**Showed as.** A new cluster with one machine had the lost one's address, and the nightly `backup --overwrite` replaced 60 readings by none.

**Cause.** A backup of the first format names no archive, so any archive with a machine passed for its own.

**Fix.** The archive must have been in use when that backup began, or have been restored and vouched for (`Header.Continues`).

**Test.** `TestABackupReplacesNoneOfTheFirstFormatThatWasNotRestored` failed before.

**Limit.** An unrelated archive that is older than the backup, or was restored from another, still passes.
