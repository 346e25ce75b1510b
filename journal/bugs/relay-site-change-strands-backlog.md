# A change of `--site` stranded a backlog and dropped retractions

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-site-change-strands-backlog`,
`relay-site-change-drops-retraction`).

**Showed as.** 60 samples of a machine that was switched off stayed in the spool, and a retraction was never sent.

**Cause.** A source without an epoch at the new site was never declared, and its retractions were cleared.

**Fix.** Such a source is declared whenever it has anything to say.

**Test.** `a change of site leaves no backlog and no retraction behind`, in the relay's `TestStories`. It failed before.
