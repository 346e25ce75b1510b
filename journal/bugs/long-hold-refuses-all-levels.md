# One long hold had every level question refused

Also `long-hold-refuses-fleet`.

**Found by** outside tests of questions and of site tokens at f8b9c46.

**How it showed.** With 90 days kept, one new machine with a hold of 100 days made every level question that matched it fail with
`expired`, even after a new term had corrected the hold.

**Cause.** The check looked at a source's period and hold alone, and only at the first of neighbours that shared them. Expressions
had a second copy of the rule, for leaving out a dashboard's first steps.

**Fix.** `Stream.LevelKeptFrom` is the one rule, for scans, warming and expressions. A source counts only if it lived before the
oldest day, and only until its last hold ends or its next term begins. The snapshot reaches back no further than a source's start,
and totals are not derived for days that it lacks.

A source that did live then, and whose hold reaches into the range, is still refused. Counting that time as a tail would make
`missing` grow for a past range as the days expire.

**Test.** `TestOnlyASourceThatRestsOnAnExpiredDayIsRefused` was told to begin three months ahead.
`TestLevelsNearTheOldestDayMatchTheSlowTwin` tries random holds. The judge of `lacuna check` had a third copy of the old rule, and took
the new answers for broken retention; it counts only the time in which a source lived. A released judge still has that rule, so
the test of upgrades keeps those answers from it, and has the present one judge them.

**Cost.** A few comparisons for each distinct stream of a task.
