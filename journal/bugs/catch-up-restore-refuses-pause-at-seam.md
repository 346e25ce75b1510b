# A catch-up restore refused a pause across a seam

**Found by** a tester of backups, as a lead: one or two marks of 500 random machines were refused, with exit 1.

**Cause.** Only the new archive had a seam, in a pause, with a mark of the earlier epoch soon after it. That hole is listed as a tail from the seam. A later backup had forgotten an empty epoch, so its mark
was restated, and for that tail as an epoch that begins at the seam. The mark in the archive contradicts such an epoch, although both say that nothing was taken.

**Fix.** If the tail from a seam ends in an epoch of the term before, at a count that agrees, nothing is restated for it (`backup/rejoin.go`). It stays a tail, as for any pause across a seam.

**Test.** `TestAPauseAcrossTheArchivesSeamIsNoConflict` failed before. The tester's fleet of 500 passes with three seeds, of which I had seen the first fail.

**Another lead** was a gap of one reading where an agent was switched to the new program. I logged each run of the collector across restarts. Gaps came with the same program on both sides too.
In two, the slot was never sampled. In the third the command had run, about 0.4 s before the stop, on a machine under heavy load. By reading, a tick that a stop interrupts stores nothing, and I take it for that.
