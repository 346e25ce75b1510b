# A later backup made a gap out of a pause before a seam

**Found by** a tester of the fixes to the restore, at d5123e7. f8b9c46 has it too.

**How it showed.** During a move by several backups, the new cluster began a term. The machine was off for five minutes before that seam, and after the last restore they had `at_least` 5, for good.
With readings up to the seam, each restore gave status 1 instead.

**Cause.** A mark that the archive refuses is said again in the archive's own epochs. The restore compared it with the source of the backup's term, although it had gone to a later one. So the mark's
count was written at the end of the earlier term.

**Fix.** It is compared with the source in whose time it lies, by a fresh listing (`backup/rejoin.go`).

**Test.** `TestARefusedMarkIsRestatedInTheTermOfItsTime` failed before.

**Cost.** One more request for each such mark.
