# A failed collector gave a complete zero

**Found by** an outside test of 448d370c with a real node_exporter.

**Showed as.** A complete 10 for a load of 30, and a rule that fired at `/certain`. A Slurm exporter that had lost its controller gave a complete 0 jobs.

**Cause.** The scrape had `up` 1, so all that it lacked counted as absent. Nothing read the exporter's health series.

**Fix.** The scrape [says which metrics it is not whole for](../failed-collectors.md).

**Test.** `TestAnExportersOwnWord`, `TestAFailedCollectorOfASendersTarget`, `TestAFailureIsAHoleForItsMetricsAndForNoOthers`, and `failed-collector` in the copy's `TestStories`.

**Three paths were missed at first.** A plain `--metric` took the zeros of a failed collector of Slurm, in a relay and in a copy. A new spool took a silent exporter of Slurm for one that never had any.
An availability report on a metric called the failed time reporting. Their tests are `TestAPlainStreamDoesNotCountTheZeroOfAFailedCollector`, `zeros-of-a-failed-collector`,
`TestANewSpoolAsksWhetherASilentExporterHadSlurm` and `TestAFailureIsAHoleForItsMetricsAndForNoOthers`.
