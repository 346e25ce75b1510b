# A write's lane was guessed too early, or corrected too late

**Found by** an outside test of storms at f8b9c46 (`small-backlog-takes-the-live-lane`, `refused-backlog-is-decoded-again-and-again`,
`long-live-run-waits-as-backlog`).

**Showed as.** Backlog with its newest reading in front gave 111 of 151 live writes a 429. In large requests it drained at 0.2 million
readings a second instead of 8.8. A live run with 300 `times` waited 2.3 s as backlog.

**Cause.** The lane came from the first fact in the first 4 KiB, and a list that was cut off there gave no time at all. Only a request
with over 10,000 old readings was moved, after it had been read and decoded in the live lane, and each try after a 429 did that again.

**Fix** (`ingest/lanes.go`). JSON is skimmed from string to string, which finds the times and the lengths of all runs in the head, cut or not. If the
head lacks the first time or machine, the whole body is skimmed before the request's turn. More than 256 old readings, if they are most, make
backlog. A binary body cannot be skimmed, and JSON may hide its old readings behind 4 KiB of live ones. So the node remembers for a minute
that a site's request turned out to be backlog, and takes its requests of a like size for backlog from the start. The decoded write still has the last word, in both directions.

The scripts then gave no failed live write, 9.9 million readings a second, and 0.02 s.

**Tests.** `TestTheLaneFollowsTheReadingsHoweverTheyAreSpelled` and `TestRefusedBacklogTakesNoTurnsOfLiveWrites`, which failed before.

**Cost.** A site that sends such backlog and live writes of the same size may see the latter wait as backlog, until one of them has been looked at.
Taking every large request for backlog would have been simpler, and wrong for a large site's live writes.
