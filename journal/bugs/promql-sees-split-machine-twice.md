# Open: PromQL sees two series of a machine that a restore has split

**Found by** reading the rules of the restore.

**Showed as.** `count(last_over_time(jobs[2d]))` is 2 for one machine.

**Cause.** A term that a producer has written past is restored as `NAME@START`, and the name is a label.

**Fix.** None yet. Readings are stored by term, and nothing can move them to a term that is put before them. A query cannot simply drop the suffix, since `--two-machines` gives it to machines that really are two.

**Tests.** `TestOpenPromQLSeesTwoSeriesOfAMachineThatWasSplit`.
