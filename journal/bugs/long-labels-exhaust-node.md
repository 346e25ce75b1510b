# An evaluation's labels were on no account

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** One `/v1/eval` that gave 2,000 series 150 labels of 900 control characters killed a node of 2 GiB.

**Cause.** The reply reserved 1 KiB for each series, was built whole and copied, and JSON makes six bytes of a control
character.

**Fix.** Such replies, calendar answers and availability reports are spelled into pieces that are reserved as they are
written. The Prometheus API counts labels when it cuts a reply into pieces.

**Test.** `TestTheLabelsOfAnEvaluationAreOnTheAccount`. It fails without the fix.
