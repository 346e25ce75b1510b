# Limits counted series that the answer did not have

Also `calendar-counts-retired-machines` and `partial-calendar-always-refused`.

**Found by** an outside test of questions, and a tester of the core, at f8b9c46.

**How it showed.** 100 machines with 30 terms each were refused as needing 1,237 MiB for 288,000 cells. A year by local day was
refused for 28,000 machines that had been retired before it. With `partial=true`, such a question always got 503 if only a retired
machine was out of reach.

**Cause.** The number of groups was guessed from the terms or the slices, and the guess was taken for the memory needed. A calendar
checked the limits on all sources, and each of its pieces chose anew which ended sources to leave out.

**Fix.** Groups are counted. A calendar chooses its sources once, for the whole range, and every piece scans those.

**Tests.** `TestAMachinesTermsAreOneSeriesInTheMemoryThatIsNeeded`, `TestRetiredMachinesCountAgainstNoLimitOfACalendar` and
`TestAPartialAnswerByCalendarWithOnlyRetiredMachinesOutOfReach`. Each got the refusal without the fix.

**Cost.** A question by site builds a key for each slice, and one by machine for each source in a slice that has terms.
