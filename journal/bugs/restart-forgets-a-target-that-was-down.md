# A relay forgot at a restart since when a target had been down

**Found by** seed 8500590 of the seeded world.

**Showed as** a complete and empty level of a plain `--metric`, for a machine whose exporter had been down from the start. Its stream began only after the relay had been started with another site.

**Cause.** Such a target gets a stream once another of its job has given the metric, or the whole job is down. Here the other target was up, but its sender lost all its samples until after the restart.
The relay kept the time of the first failed scrape only in memory, so the stream began with the first one after the restart.

**Fix** (`relay/downs.go`). The spool has a note for each target that has never been up, with that time for each plain metric that its machine has yet to give. The note goes when the target is up or gone.
We could have taken a job for down until it gives a sample. But then a dead target of a job that the sender filters would get a tail for every metric.

**What stays.** The note is lost with its spool. It is also gone if the relay restarts between the target's first `up` of 1 and its first sample.

**Test.** `testdata/restart-forgets-a-target-that-was-down.list` fails without the fix, as does the same with a new label for the site.
