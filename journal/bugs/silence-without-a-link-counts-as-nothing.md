# A silence under new flags counted as nothing, if it ended without a link

**Found by** a test for [the holes of a substitute](take-in-leaves-a-complete-zero.md).

**Showed as** a complete 0 for a machine with 7 jobs. A relay without a link got a new sum, and then lacked six scrapes of that machine.

**Cause.** Such a machine gets [an open tail](silent-target-keeps-old-selectors.md), but only if it is still silent when the archive can be reached. Nothing remembered a silence that was over by then.

**Wrong guess.** That the substitute began too late, and that only a sum which had been series was hit. A table of 36 stories, with six pasts of the metric, three lengths of silence, and a link or none, showed that the link alone decided.
A wholly new sum was hit too. It had seemed sound because no other machine had that metric, so that the total had no figure at all.

**Fix** (`spool/pastsilence.go`). A machine's first reading under new flags leaves a sighting if it comes over a hold after them. That is stored with the source, and has what those flags could give.
It becomes a tail with an end, for the time that no open tail has had. A backlog that comes in order leaves none.

**Test.** `TestASilenceUnderNewFlagsWithoutALinkIsAHole`.
