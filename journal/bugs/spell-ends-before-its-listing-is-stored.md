# A move was forgotten between two losses

**Found by** the list `term-just-before-a-loss-is-forgotten` of the seeded world, in one order of goroutines of twelve.

**Showed as.** A restored archive took a relay's move, and was lost 16 ms later. In the next one, the machines counted at their old site, in complete answers.

**Cause.** The first receipt of the restored archive came while the spool listed the new term. It rightly stores no listing over such a setback. But it ended the spell all the same, so nothing knew of the move.

**Fix.** The spell stays until a listing with its term has been stored.

**Test.** That list, which in the same order then went on to get the move. Any change of the code can change the order, so CI may not meet this race.
