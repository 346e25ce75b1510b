# One machine's new label had expressions refused that did not name it

**Found by** the seeded world, with seed 930663 at a3e1e79a.

**Showed as.** Even a bare selector got 422, which asked to leave out a label that it did not have.

**Cause.** To tell a machine's terms apart, an expression groups by every label that changes in any selected machine. That grouping was checked like the asker's own, against the labels that sums have lost.

**Fix.** It is not checked. The labels that the expression itself uses still are.

**Test.** `TestALabelThatChangesRefusesNoExpressionThatDoesNotNameIt`.
