# A producer's backlog lane took its fresh readings

**Found by** `TestLiveReadingsOvertakeTheBacklog`, which failed about once in 500 runs, and by an outside test of the storm's fixes.

**Showed as.** After an outage, a `Producer`'s two newest readings went with the backlog, and waited as long as that did.

**Cause.** The backlog lane took all that a source had. If its last request came back before the live lane's, that included what the live lane was about to send.

**Fix.** While a source waits for the live lane, the backlog lane leaves it the readings that are live.

**Test.** `TestTheBacklogLaneLeavesFreshReadingsToTheLiveOne` failed without it. The test that found it is unchanged, and then passed 6,000 runs.

**Cost.** None was measured: it looks at up to eight readings for each source of a batch of backlog.
