# Small nodes saved scrapes that they could not back up

**Found by** an outside test of [the weighing of series](../weighed-series.md), which caused it.

**Showed as.** Nodes of 512 MiB took scrapes with 29 MiB of series. Every backup then got 413.

**Cause.** The reader kept its reservation while the copies were charged. And if the asked node read a page itself, also as a hedge, one request paid for both ends.
The first mend missed that, and passed the tester's script by luck.

**Fix.** Both ends give their memory back after each scrape, and a page ends after 4 MiB of lists. A refusal that a hedge has caused is 429, so the backup tries again.
Making each page a request of its own passed too, but two requests of one asker get 429 sooner than one of their joint size.

**Test.** `TestABackupPaysForOneLargeScrapeAtATime`.
