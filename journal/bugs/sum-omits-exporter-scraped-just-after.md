# A sum lacked an exporter that was scraped just after the other

**Found by** a tester of the relay's latest fixes, with a real Prometheus. The slack for vmagent's markers caused it.

**Showed as.** Two exporters gave 5 and 3 at times of their own, so no sum should be stored. Whenever the second one's series changed its label, a complete 5 was, on up to 8 of 32 machines.

**Cause.** A marker counts from an eighth of an interval before its time. So the old series was away at the first exporter's scrape, and the new one had not begun.

**Fix** (`beginsAfter`). A sum is not whole if a series of a target that has no part in it begins or returns within that slack. If it is stored already, it is retracted. The script then finds no wrong second.

**Tests.** `but an exporter that is scraped a little later is missed when one of its series follows another` and `and its sum is retracted if that series comes late` failed before.

**Tried, and dropped.** Granting the slack only to a series whose last sample was a whole number of intervals before. It passed a first version of the story, but by reading it misses an aligned exporter that is late once.
