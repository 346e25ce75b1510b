# A backup of f8b9c46 lost the wait between two terms

**Found by** a tester of the operator's tools.

**Showed as.** Readings waited before a machine's start, and between two terms. After the restore, the time between the terms was a complete 0.

**Cause.** That version's listing has one time for both, and gives the earlier. So its backup does not say whether others wait.

**Fix.** Where a later term of such a backup lists the early wait, the time before that term is a tail (`backup/waiting.go`), unless the archive has a later state of the machine.

**Test.** `TestTimeBetweenTermsThatABackupSaysNothingOfStaysOpen`, on a new sample by f8b9c46, failed before.

**Cost.** That time is a tail even if nothing waited in it, until `machines close`.
