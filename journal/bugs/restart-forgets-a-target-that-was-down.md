# A relay forgot at a restart since when a target had been down

**Found by** seed 8500590 of the seeded world.

**Showed as** a complete and empty level of a plain `--metric`, for a machine whose exporter had been down from the start. Its stream began only after the relay had been started with another site.

**Cause.** Such a target gets a stream once another of its job has given the metric, or the whole job is down. Here the other target was up, but its sender lost all its samples until after the restart.
The relay kept the time of the first failed scrape only in memory, so the stream began with the first one after the restart.

**Fix** (`relay/downs.go`). The spool has a note for each target that has never been up, with that time for each plain metric that its machine has yet to give.
We could have taken a job for down until it gives a sample. But then a dead target of a job that the sender filters would get a tail for every metric.

**The first fix was short.** It deleted the note once the target was up or gone. A second reader tried 19 stories on a real relay, and got a complete and empty total again in two ways:
the relay restarted between the target's first `up` of 1 and its sample, or the target returned from a stale marker and the relay had restarted before that. Without the restart both gave a tail.
Now the note has the time of that first `up`, so that only the first good scrape's metrics get the hole. It goes when they have all come, or after 30 days, as idle books do.
If a restarted relay finds the target down within two hours of that `up`, the sample may still be on its way. So the downtime then counts from the first failure, which can only widen a tail.

**What stays.** The note is lost with its spool, and forgotten if the target stays away for 30 days. At first it had no site, which was [another bug](new-site-takes-a-first-downtime.md).

**Test.** `testdata/restart-forgets-a-target-that-was-down.list` fails without the fix, as does the same with a new label for the site.
`TestAFirstDowntimeOutlastsARestart` has the later cases, and `TestANoteOfADowntimeIsForgotten` the note's end.
