# A restored pool lacks a member

**How it showed.** A member with an agent came and went after the last backup. After a restore and a vouch, its time was complete without it.

**Cause.** A pool's mark says that the archive has every member. The relay sent its kept marks to the restored archive, which did not have that one, and its agent was gone.

**Fix.** Once a pool has had a member that the relay does not feed, its marks are not kept. When the archive turns out to be another or to have gone back, unsent marks are dropped, a new epoch begins, and each listed member must be found again.

**Test.** `TestBorrowedMarksDoNotReachARestoredArchive`
