# A term that had ended took no imported metric

Scripts: `new-metric-for-ended-term`. Found by an outside test of the importer at f8b9c46.

**How it showed.** After a machine was retired or relabelled, the history of a second metric was refused, and no flag helped.

**Cause.** The inventory refused every new stream in an ended term, even with `backdate`.

**Fix.** With `backdate`, an ended term takes a stream that has a start or a history. The importer declares it in each term from its first row on, gives the start once, and a history after that. The stream counts as carried over into the next term, so the level after the seam is not taken for zero.

**Test.** `TestEdges`: "a new metric reaches into terms that have ended", "history reaches into a term from before its stream".

**Choices and cost.** A leader of the release before still refuses it. The script imports a new source without `--period`, which any first import needs; a copy that gives the flag when asked was used.
