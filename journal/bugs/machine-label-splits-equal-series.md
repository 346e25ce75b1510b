# A series counted twice where a term fixed its label

**Found by** an outside test of questions at 0db567d4.

**Showed as** an exact 90 for the sum of one series whose mean is 45, and 422 without the sum.

**Cause.** A target's terms were joined only if their fixed labels were equal. But a series that has the label itself is the same on both sides.

**Fix.** `points/relabelled.go` takes each series from all terms whose fixed labels it has. Their holes may hide its samples, so a window over the seam is also uncertain where it used to be exact by mistake.

**Test.** `TestASeriesGoesOnWhereATermFixesItsOwnLabel`. It fails at 0db567d4.
