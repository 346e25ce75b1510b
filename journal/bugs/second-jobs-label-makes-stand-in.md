# A second job's label gave a new machine a stand-in

**Found by** an outside test of the mends for passed labels, which had caused it.

**Showed as.** Three of 20 new machines got one, and totals stayed wide.

**Cause.** The job with the label came second, in a slot that the first had used. Only a source that was declared already kept clear of such a slot.

**Fix.** A new one does too.

**Test.** `TestWhereAPassedLabelsTermBegins`.
