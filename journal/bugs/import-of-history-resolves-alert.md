# Declaring a slower source resolves certain alerts

**Found by** an outside test of the fixes that followed d8c128c0.

**Showed as.** An alert at `/certain` resolved for two minutes when an hour of last week was imported, with a longer period.

**Cause.** A rule trails its evaluator by the lag of its slowest source. When that grows, its instant stands still, and nothing counts as certain meanwhile.

**Fix.** None: it is open. The evaluator's time passes by the added lag while the rule's does not, and nodes keep nothing between evaluations. These were weighed, and not built:

| design | why not |
|---|---|
| Repeat the result of the standing instant | The evaluator counts that time towards `for`, so [a short breach fires](certain-rule-counts-breach-twice.md). That is a wrong answer in place of a stop |
| Go on at the old lag, and then step back | The same, a little later |
| Do not wait for imported machines | The instant steps back when a relay takes one over. Files that are imported each minute would never be certain |
| A lag for each series | Right for a plain filter, but an aggregation or a join has no one source. It needs a second way to evaluate |

**Test.** The script `operator/import-of-history-resolves-alert.py`, which is expected to fail.
