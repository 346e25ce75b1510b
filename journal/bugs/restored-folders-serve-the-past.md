# Folders from files, or from snapshots taken in turn, served the past

**Showed as.** Three running nodes were copied one after another, put back and rebooted. They answered with 8,640 of 11,520 saved readings.

**Cause.** Only the marker showed a folder's age, and a reboot ends it.

**Fix.** [A file with its own time of birth and the peers' progress](../old-folders-and-processes.md#folders). Two nodes that it shows up do not start from each other.

**Tests.** `TestFoldersThatWereRestoredFromFilesDoNotStartFromEachOther`, `TestALaterSnapshotShowsThatTwoEarlierOnesAreOld`, and the script `old-disks-serve-the-past`.
