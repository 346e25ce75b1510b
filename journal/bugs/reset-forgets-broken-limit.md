# A reset forgot that a limit was broken

**Found by** a tester of the core, at 2bba2f6.

**How it showed.** A machine with a limit of 64 had run 200 jobs. After a reset, a past hole's upper bound went from infinite to 64.

**Cause.** The term that a reset begins, which may lie in the past, started without outliers.

**Fix.** It gets those of the readings that stay, and what is remembered beyond the stored values. The replica reads the extremes only if a limit is broken and facts lie ahead.

**Test.** `TestAResetCarriesOverOnlyTheLimitsThatStayingReadingsBroke` failed before.

**A limit that only a dropped reading broke** stays broken in the term that has ended. That was listed as a bug, and is none. The source did report the value, and only its time
was wrong, so the limit is known to be false, as it is after such a reading expires. Bounds stay true, and widening the limit makes them finite. Forgetting it would be unsound:
the inventory remembers only the furthest value, which may hide a true one that has expired. For the same reason the new term can miss an expired value that a dropped one exceeds.

That last miss was [mended later](second-reset-forgets-broken-limit.md).
