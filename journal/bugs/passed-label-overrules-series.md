# A passed label overrules other exporters' series

**Showed as** an exact `login=1000`, where the sender had `batch=900` and `gpu=100`.

**Cause.** A machine's label comes first for all its series, and their own became `exported_partition`.

**Fix.** Such a target is declared with [`__own__`](../own-labels.md). Earlier terms keep `exported_partition`.

**Test.** `TestAPassedLabelOverrulesNoSeries`, `TestSiblings` and `TestTotalsHoldWhateverLabelsClash`.
