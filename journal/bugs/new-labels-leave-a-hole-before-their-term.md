# A relay's new labels left a hole before their term

**Found by** the seeded world, with seeds 920595 and 920715.

**Showed as.** The last slot of the old term stayed unknown, after a change without a link or at a full quota.

**Cause.** That of [the hole after a refused term](refused-term-leaves-a-hole.md).

**Fix.** The same.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
