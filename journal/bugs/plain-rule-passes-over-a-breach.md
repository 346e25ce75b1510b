# A rule at the plain address passed over a breach

**Found by** a check of the promises at 448d370c.

**Showed as** no alert from `sum(jobs) > 50`, when the reading of 60 came half a period late.

**Cause.** The query got the present whenever that was exact, and an older instant otherwise. So the late reading's slot was never judged. An uncertain series also changed its labels, which starts a rule's `for` again.

**Fix.** An instant query trails by the constant lag if it has a condition, or vmalert's `step`, or Grafana's header `FromAlert`. With a `step`, each series that may pass keeps its labels. Its uncertain value is NaN and not a bound, since a recording rule sends the same request.

Trailing every instant query was rejected: a panel would be a minute old, and a program would not see what it has just written. So an evaluator that sends no sign, and keeps its threshold outside the expression, still needs `/certain` or `/possible`.
The header was not tried with a real Grafana.

**Tests.** `TestARuleTrailsItsEvaluationsByAConstantLag`, `TestAnEvaluatorThatSaysSoIsTrailedWithoutACondition` and `TestAnEvaluatorsSeriesKeepTheirLabelsWhileTheyAreUncertain`.
