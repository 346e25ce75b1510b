# A rule at `/certain` saw one breach twice

**Found by** an outside test of questions at 0db567d4, under vmalert.

**Showed as** an alert with `for: 15s` for a breach of 10 s.

**Cause.** That of [the missed breach](possible-rule-misses-late-breach.md): late readings sent the rule back to time that it had judged.

**Fix.** The same constant lag.

**Test.** `TestARuleTrailsItsEvaluationsByAConstantLag`. It fails at 0db567d4.
