# A list of series left out whole sites

**Found by** [the last check of the promises](../promises-checked-last.md). `/api/v1/series` gave 60 series, and a twin cluster 61. The twin had the fault too, so only 4 of 253 look-ups differed.

**Showed as** a list without some targets' series, and without a warning. Of 40 sites with one exporter each, one to three were listed. No figure was affected, and no release had the fault.

**Cause.** A worker notes for which source it has last listed a series, so that it makes the row once. It goes by the source's place in the task, and keeps the note for the question's next task.
A target that had the same place there, and the same series, passed for listed. Several exporters at each site hid that, since each overwrites the note.

**Fix.** The notes end with the task.

**Test.** `TestAListHasTheSeriesThatTargetsOfManySitesShare`, which listed at most 3 of 40 before.
