# A relayed series was answered with a label of its target

**Found by** the author of the relay's attribution of series.

**Showed as.** A complete total by the label without the series, if it lacked the label and began after its target. A value of its own became `exported_NAME`, unless a selector named the label.

**Cause.** To take the label off needs a term, and a term cost scrapes. The first try also began one [on every machine of the job](one-series-sets-whole-job-aside.md).

**Fix.** Only that target loses the label, now that a term begins at its first scrape. Later scrapes wait until that one is stored. Siblings may then be declared alike.

**Test.** `TestASeriesKeepsItsLabelsOnADeclaredTarget`, `TestTotalsAreTheSendersWhateverItsLabels`, and three stories of `TestEvidence`.
