# `without (instance)` added nothing up

**Found by** asking public rules of Lacuna and of Prometheus 2.42, at 448d370c.

**Showed as** no result and no warning for `sum without (instance) (node_load1) > 100`, where Prometheus gave 120. Matches with `ignoring (instance)`, or with one side grouped `by (instance)`, were empty too.

**Cause.** The labels `machine` and `site`, which Lacuna adds, kept the series apart.

**Fix.** The expression is [rewritten](../added-labels.md), so that `machine` goes where `instance` goes. A relayed stream has no `instance`, so a use of that is refused.

**Tests.** `TestTheAddedLabelsPartNothingThatPrometheusJoins`, `TestMachineGoesWithAnyLabelThatItWasNamedAfter` and `TestAQuestionThatNeedsTheInstanceOfARelayedStreamIsRefused`.
