# A retry across an upgrade lost a sum

**Found by** an outside test of spools at 0db567d4 (`retry-across-upgrade-loses-sum`).

**Showed as.** 9 of 10 sums.

**Cause.** The earlier relay's sum stood for its first part, so a repeated part seemed to have two values.

**Fix.** A repeat of such a part is ignored.

**Test.** `a sum of an earlier release goes on`, in `TestStories`.
