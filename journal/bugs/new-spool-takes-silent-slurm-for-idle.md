# A new spool took a silent Slurm exporter for idle

**Showed as.** An exporter that gave nothing of Slurm was a complete 0 on a new spool, if only `slurm_job_*` was selected, or only a sum with `as=`.

**Cause.** The archive was asked for metrics of Slurm other than those of jobs, by the exporter's names. It had none, or had them under other names.

**Fix.** A question keeps the stored name of each renamed metric. Metrics of jobs make a hole until the target gives any again, unless a gauge is selected too. See [failed collectors](../failed-collectors.md#a-collector-that-has-never-worked).

**Test.** `TestANewSpoolAsksWhetherASilentExporterHadSlurm`. Both cases fail without the fix.

**Cost.** After a new spool or the upgrade, an idle machine with an exporter of jobs is a hole for them until its next job, unless a gauge is selected.
