# A passed label changes late after a relay's upgrade (open)

**Found by** an outside test of the fix for passed labels.

**Showed as** readings under the old value for two minutes and four intervals.

**Cause.** The spool has the machine's value, but not which series showed it. A new value may thus be a change, or another job's that has always differed.

**Tried and undone.** In `mayGoOn`, any later value ended the spool's. The open test then passed, as did the other tests of labels.
But by our reading, a machine whose jobs disagree would take the value of whichever is heard first, and keep it. That would move machines between groups for good.

**Test.** `TestOpenAPassedLabelChangesLateAfterAnUpgrade`, which is expected to fail.
