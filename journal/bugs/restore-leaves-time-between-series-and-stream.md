# A restore left time between a target's series and their stream

**Found by** playing [another bug's list](lost-samples-after-a-target-has-left.md) without its lost samples.

**Showed as** a complete 0 for 17, for 10 s. A metric went from `--series` to a stream, and the cluster and the spool were lost.

**Cause.** The new spool declared the machine from its first sample of any metric, and the stream from a later one. The restore ended the backup's open term where the machine began again. A source that both sides have takes the backup's origin, and so has a hole from there. The stream had another name than the target, and kept its start.

**Fix.** Where a merge cuts a term short, a stream that takes a metric over from one of its targets begins with the next term. So does a target that takes one over from a stream.

The merge can move only a source that is declared. For a stream that takes over after the restore, the spool does the same: it is due from the term with which the machine began again. We found that case by reading, and no list reaches it. If the metric was really dropped in between, that time is a needless hole.

**Tests.** `TestARestoreLeavesNoTimeBetweenATargetAndAStreamOfOneMetric`, `TestAStreamIsDueFromWhereARestoreEndedItsSeries`, and the list `restore-leaves-time-between-series-and-stream`.
