# A mean of huge values was infinite

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** `avg(load > 0)` and `sum(load / 1e10)` of two values of 1.5e308 were exactly +Inf.

**Cause.** The mean added before it divided. The planner moved a quotient from inside a sum to after it.

**Fix.** A mean that overflows is taken again on values scaled by 2^-64. If a native sum with a scale inside overflows, the expression is evaluated again with each source scaled first. Ordinary data takes neither path.

**Test.** `TestHugeValuesHaveAFiniteMeanAndScaledSum`. It fails at f8b9c46.
