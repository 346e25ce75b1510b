# A label that was spelt rightly got a warning

**Found by** an outside test of the fixes that followed d8c128c0.

**Showed as.** A false warning, for a label that series had only in a window or at an offset.

**Cause.** [The new check](misspelt-label-of-series-gets-no-warning.md) looked only at the instants that were asked for.

**Fix.** It looks at all the time that the expression reads.

**Test.** `TestAMisspeltLabelThatAllSeriesPassGetsAWarning`.
