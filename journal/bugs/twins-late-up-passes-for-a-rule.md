# A twin's new series passed for a recording rule's

**Found by** the seeded world, with seed 920442.

**Showed as.** One queue of a twin stood still for 90 s, with that twin's `up`. Every scrape was stored, and yet the metric stayed incomplete for good.

**Cause.** A series that was new in that time lay between two scrapes of the other twin. After a minute, that passed for proof that it belonged to no scrape.

**Fix.** A series that has all the labels of one twin's target is judged by that twin's scrapes alone.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
