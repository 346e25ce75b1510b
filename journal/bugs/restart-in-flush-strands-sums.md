# A restart during a flush lost sums

**Found by** an outside test of spools at 0db567d4 (`restart-in-flush-strands-sums`).

**Showed as.** 2,900 of 3,000 sums, though every request got 204.

**Cause.** A count that was met was forgotten after 16 later ones, before its page had been judged.

**Fix.** Sums have no counts of their own. The gathering writes its verdict beside the parts, in the transaction that makes it whole.

**Test.** `TestALogIsStoredWhateverBefallsItsRequests`.
