# The steps for a rehearsal did not work

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** `rehearsal-copy-does-not-serve` and `rehearsal-copies-never-serve`: copies made as the manual said, one node at
a time, stopped all 48 shards.

**Cause:** Each restart raises a ticket that the later copies have recorded, so the first two copies are old disks.

**Fix:** The manual says to copy during a stop of all nodes. Letting two old disks serve unasked would hide a real loss.

**Tests:** `TestACopyNeverDialsTheOriginal` and `TestEveryReleasedFormatOpensWhole` start such copies at new addresses. No code
changed, so no test failed before.

**Notes:** The first script has the old steps built in, so it passes only with the copy made during a stop of all, which is its
control.
