# A mistyped `__lacuna__` gave an empty result

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** `sum(jobs{__lacuna__="lowr"}) > 5` gave 200 and nothing, so such a rule never fired.

**Cause.** Nothing checked that the matchers chose a variant.

**Fix.** The compiler refuses any selector whose matchers choose none, in both APIs and in a range selector.

**Test.** `TestAMatcherThatChoosesNoVariantIsRefused`. It fails at f8b9c46.
