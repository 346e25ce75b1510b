# A passed label changes late after a relay's upgrade

**Found by** an outside test of the fix for passed labels.

**Showed as** readings under the old value for two minutes and four intervals.

**Cause.** The spool has the machine's value, but not which series showed it. A new value may thus be a change, or another job's that has always differed.

**Tried and undone.** In `mayGoOn`, any later value ended the spool's. The open test then passed, as did the other tests of labels.
But by our reading, a machine whose jobs disagree would take the value of whichever is heard first, and keep it. That would move machines between groups for good.

**Fix.** A change of `--pass-label` keeps the witnesses of the labels that stay. Where an earlier spool has none, series with another value count under that at once, by a stand-in.
A stream that lacks the label [cannot be placed](../two-truths/passed-label-of-an-earlier-spool.md).

**Test.** `TestAPassedLabelChangesAtOnceAfterAnUpgradeOrAChangeOfTheFlag`.
