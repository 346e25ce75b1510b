# The recount of cells that cancel was slow, passed the memory limit, and could fail a question

Scripts: `recount-passes-memory-limit`, `one-negative-reading-slows-idle-metric`, `off-group-stays-inexact`.
**Found by** a tester of [the recount](moderate-terms-cancel.md). No release had these faults.

**How it showed.** Machines reported 0 for weeks, and one reported -1 after the range. A peak then took 0.44 s for 0.005, and one question took
a node with a limit of 512 MiB to about 700. A group that had a -9999 and was then off had a last total of 0 ± 2.3e-9.
The tester also read that a shard lost between the two passes gave 503, even with `partial=true`.

**Causes.**

- Peaks and percentiles gave every cell the slack of a source's least value ever. Any slack is wide beside 0, and wide cells were recounted without limit.
- A replica cut its batches by machine alone, so many buckets meant few machines in each, and a share of every bucket from each batch.
  The asked node decoded those shares on no account.
- A recount with no terms had no figure, though a level that adds up is then 0.

**Fix.**

- Such a question first folds the least value in its range, and a source with no negative one gives no slack. For the others it takes 23 samples each.
  If a sixteenth are 0 or absent, it folds their least in each bucket. That guess decides only how tight the slack is, never whether it is enough.
- One answer recounts at most 100 million readings, however wide its bounds. Each share counts as 100, and a reading in a cell of 0 as a tenth.
  At first those counted in full. With one -1 among 2,500 idle machines, 12 points of a daily peak then had no value, though the question took only 0.1 s.
- Batches are cut by bucket first. Replies go on the account as they arrive, and their shares before they are decoded.
- If the recount is refused, the cells keep their bounds, which are true. If it loses a shard, only the groups on that shard do.

**Tests.** Those of `internal/query/recountlimits_test.go`; all five failed before. The first two scripts now give a peak that stays at 248 MiB,
and 0.007 s for 0.005. Of about 3,500 questions against fractions, 1,687 under kills and pauses, the only ones that differed were sums and means
over a subquery with a named resolution. Those round each inner sum, as the tester had seen before this change.

The tester also showed that two conditions of [the rule for seams](retired-machine-stays-unknown-at-seam.md) had no test.
`TestASeamIsUnknownAfterATermWithoutAHold` and `TestASeamIsUnknownOnceTheHoldBeforeItHasExpired` fail without them.

**Cost.** A peak over sources that were ever negative takes one more fold, and two if they are negative in its range. I did not measure that.
A complete cell past the limit has bounds that differ, and so no value in PromQL, where it was exact and slow.

**Not built.** Sums of small whole numbers are exact, and need no recount even where they cancel. But every term of the group must be whole,
also on replicas that have no negative value, and the replicas' cells do not tell that. So a cell near 0 that has a negative reading was still recounted, until [a later fix](idle-peak-loses-its-values.md).
