# A successor's backup was taken for another archive's

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** After the backup of an archive, that of its successor was refused without `--merge`.

**Cause.** Only the backup's own archive was looked up among those restored.

**Fix.** Any archive of its history will do.

**Test.** `TestASuccessorsBackupFollowsThatOfItsOriginal`.
