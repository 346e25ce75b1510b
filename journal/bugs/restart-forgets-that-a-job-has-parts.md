# A sum went on without a down exporter that was alone in its job

Also `sum-omits-job-that-was-never-up`, which is open.

**Found by** a tester of the relay's latest fixes, with a real Prometheus and vmagent. f8b9c46 has it too.

**Showed as.** An exporter went down. Then the relay was restarted and the target got a label, or its job was renamed. Its `up` stayed 0, and the sum was a complete 5 for 8.

**Cause.** Only memory held which jobs give a sum, and a renamed job never had.

**Fix** (`targets.owes`). The members in the spool show again that their jobs give the sum. An instance that is down keeps its debt under another job's name, if that job's failures
begin within five minutes after the old ones end, and the old `up` has a marker or stays silent for two minutes. Both runs then give 0 to 64.

**Tests.** `nor one that is alone in its job, after a restart` and `nor one whose job is renamed` failed before. The story after them guards a dead job at the same instance.

**Rejected, by reading.** Missing every job that has never been up. A dead IPMI exporter would stop its machine's sums.

**Since then** the debts have made way for [a count of targets](part-passes-to-the-wrong-target.md), which the spool keeps.

**Open.** A job that the relay has never seen with the metric is not missed. Nor is one that is down over the upgrade, since a spool of f8b9c46 has no targets.
The requests are those of the dead IPMI exporter above, with the opposite truth.
