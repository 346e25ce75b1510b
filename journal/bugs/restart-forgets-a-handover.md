# A restart left a dropped stream a tail for ever

**Found by** the seeded world, with seed 930626 at a3e1e79a.

**Showed as.** A relay without a link went from `--metric` to `--series` for a metric, and restarted just as the link came back. The stream never ended, so the series never counted.

**Cause.** The term was asked for before the new process had had a scrape, so it could not tell that the target still allows the metric. The target then had its term, and nothing made the spool look again.

**Fix.** A target that is listed as leaving a metric to a dropped stream counts as misdeclared, so its next scrape asks for the handover.

**Test.** The list of this name in `internal/lab/chaos/testdata`.

**Cost.** One more term in that case.
