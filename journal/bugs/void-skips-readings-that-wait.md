# A void left out readings that waited between two terms

**Found by** the seeded world, with seed 931431 at 19faac1e.

**Showed as.** A write token's labels changed without a link, and the operator voided some of that time. After `lacuna machines admit`, its readings counted in complete answers.

**Cause.** A void is cut to the terms that have a source in its time. The time between two terms went to the earlier one, which has none there.

**Fix.** That time goes to the later term, which is the only one that can come to have it.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
