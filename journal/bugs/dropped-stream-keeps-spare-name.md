# The dispute of a dropped stream never ended

**Found by** a tester of producers at 3c7cd51. f8b9c46 has it too.

**How it showed.** An agent's own backlog conflicted, and it was restarted without `--queue-length`. Its spare name was never retired, so every later
total of every metric was incomplete.

**Cause.** The conflict came from [a spool's knowing only two terms](planned-terms-change-period-now.md). But after any conflict, only a later fact of
the same stream could end an agent's dispute, and a dropped stream has none.

**Fix.** Such a dispute ends once the streams in use have had all their readings saved, up to two steps past the dropped one's last, and are in no
dispute (`isUndecidable` in `spool/rival.go`). The held readings then go on their way, and the spare name stays a tail for those that are dropped.

**Test.** "the dispute of a stream that an agent has dropped ends", in `TestNamesAndStarts`. It timed out without the fix.

**What went wrong on the way.** The test first declared its stream without a hold, so the spool began a term. On a slow run, the other stream's reading
then waited to be admitted, and such a reading rightly keeps the dispute open.

**Cost.** The spool looks at its disputes ever more rarely, down to once a minute, so the name can stay a tail for that long.
