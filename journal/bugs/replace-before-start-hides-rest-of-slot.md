# A replacement before its stream's start hid the rest of a slot

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete 0 for the rest of a day.

**Cause.** It was fitted only to the slots of streams that lived in its time. The stream was then taken back to its first row.

**Fix.** It is fitted to the stream as that will be.

**Test.** `a replacement before a coarser stream`, in `TestAMachineHasASourceFromItsFirstRowOn`.
