# One machine's wait for a lost term hid the next one's listing

**Found by** the seeded world, with seed 930459.

**Showed as.** After a roll-back, a relay's second machine stayed at its old site, and the new site's total was a complete 0.

**Cause.** While the first machine got its stand-in, a look-up of that one name replaced the listing of all. The second then passed for undeclared, its declaration was refused, and its move was forgotten.

**Fix.** That look-up has a listing of its own. The stand-in also begins where the lost term's readings waited, and on a slot's edge: one that ended within a slot left that a hole for good.

**Test.** The list of this name in `internal/lab/chaos/testdata`, which fails without the fix.
