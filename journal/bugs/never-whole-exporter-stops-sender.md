# An exporter that was never whole stopped its whole sender

**Found by** the author of the relay's horizon, before its release.

**Showed as.** 503 for all of a sender's exporters, once the short scrapes of one filled half of `--spool-size`.

**Cause.** The relay could not tell them from scrapes whose rest is in a slow queue.

**Fix.** It follows where the slowest queue is. Scrapes that all queues have long left behind are set aside, oldest first, but only for room, and only if they hold up samples that count.

**Test.** `TestAnExporterWhoseScrapesAreNeverWholeHoldsUpNoOther`.
