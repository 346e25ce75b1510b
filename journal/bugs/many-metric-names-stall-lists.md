# A target with very many metrics stalled lists

**Found by** the project's own test of the largest inputs.

**Showed as.** With 80,000 metrics of one target in a day, `/api/v1/labels` and a pattern for `__name__` had no answer after
a minute.

**Cause.** The band's directory, which has all their names, was read again for each metric.

**Fix.** A reader keeps its bands open when it turns to another metric, and reserves their directories.

**Test.** The script `e2e/known/scripts/limits/largest-inputs-spare-nodes.py`.
