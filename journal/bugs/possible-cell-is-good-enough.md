# A row that may have no value was good enough

**Found by** an outside test of questions at 0db567d4.

**Showed as** `good_enough` for the least voltage of a silent machine with narrow limits, and later no value.

**Cause.** `markAnswer` looked at the bounds alone, which are for the case that there is a value.

**Fix.** An incomplete cell needs an observed value, as in PromQL. The level of a sum or a count is exempt, since that of nothing is 0. Without that exemption, the test of the page lost its unseen series.

**Test.** `TestACellThatMayHaveNoValueIsNotGoodEnough`. It fails at 0db567d4.
