# A dead job with a longer interval stopped a sum

**Found by** a tester of the relay at e7deb2bb, also with a real vmagent. A regression of 31ab1f7c. **Partly open.**

**Showed as** no sums after a reload that removed an exporter with a part and added one without, beside a job that had always been dead and was scraped less often than `--interval`. With twins and two slow jobs, the removal was enough.

**Cause.** Each gap of a slow job is a silence. Any target that began in one gave the dead job a new tenure, so it passed for an heir.

**Fix** (`wasAway` in `relay/heirs.go`). Without a stale marker, a silence counts only if the target, or the one that came meanwhile, has had series.

**Tried.** Asking that of the silent target alone gave a complete 5 for 8, when a renaming that breaks a job is undone and made again without markers.

**Tests.** In `heirs_test.go`, `a dead job that is scraped less often is no heir` failed before, and `a renaming that breaks a job is undone and made again, without markers` fails with that first attempt.

**Still open.** If the reload removes one exporter and brings another with series, the dead job still passes for an heir: `e2e/known/scripts/producers/slow-dead-job-stops-sum-at-renaming.py`. That is a hole, where the first attempt gave a wrong sum. To tell the two apart, a tenure would have to keep its target's own step, which was not tried for lack of time.
