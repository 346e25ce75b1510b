# A refused import passed without its tail when repeated

**Found by** an outside test of the fix, before its release.

**Showed as.** The statuses were 1 and then 0, and the total a complete 10 for 30.

**Cause.** The tails went in a second declaration. After that had failed, a term without the stream looked as if it was meant to lack it.

**Fix.** A machine's sources and tails go in one declaration, and a tail ends before a target that has its metric.

**Tests.** `TestAMachineHasASourceFromItsFirstRowOn`, in "a target has the metric some time after a move".
