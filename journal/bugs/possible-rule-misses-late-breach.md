# A rule at `/possible` passed over a breach

**Found by** an outside test of questions at 0db567d4, under vmalert.

**Showed as** no alert for a breach that lasted five evaluations, whose reading came one period late.

**Cause.** The present was moved back only while it was uncertain. So the time that a rule saw jumped both ways, and some was never judged.

**Fix.** A rule always trails by a constant lag. [Answers that stand](../answers-that-stand.md#rules) has the designs that were dropped, and the cost.

**Test.** `TestARuleTrailsItsEvaluationsByAConstantLag`. It fails at 0db567d4.
