# The spool and the node disagreed on what is live

**Found by** an outside test of storms at f8b9c46 (`relay-live-readings-wait-as-backlog`).

**Showed as.** A relay came back from 128 s without a link, during a storm. None of its new samples was in an answer until the storm ended.

**Cause.** The spool's live lane took the newest 20,000 entries, however old, and the node queued that request as backlog. A live batch that
grew old during the outage had the same fate. The lane has one request in flight, so all later readings waited. The Go `Producer` had the second
fault, and let a source with only old readings lead a live batch.

**Fix.** The live lane takes only facts under 90 s old, if there are any. If not, as with a long period or a slow clock, it takes the newest, which
so still pass the producer's own backlog. A live batch that has grown older between tries goes back to its queue if fresh facts wait (`Batch.Return`).
The script's first sample then showed after 0.5 s.

My first version freed the connection when it returned a batch. The backlog lane then began its own tries during the outage, so every agent would have opened two
connections when the link came back. The live lane keeps the line for its next batch.

**Tests.** `TestTheLiveLaneTakesOnlyWhatANodeTakesAsLive`, `TestALiveBatchThatGrewOldHoldsUpNoFreshReading` and `TestAnOldSourceDoesNotLeadALiveBatch`
failed before, and `TestAReturnedBatchOpensNoSecondConnection` without the kept line. `TestLiveReadingsOvertakeTheBacklog` and `TestFullBufferLeavesAGap` expected
the outage's first reading to stay in the live lane. They check which readings are saved, and each just once, instead of how they are cut into runs.

**Cost and limits.** A try is not broken off, since that would cost a handshake, and on a slow link the upload. So an old batch can hold the lane for
one call, which is 30 s by default. Agents of earlier releases keep the fault, though their requests do get a turn ([the gate](large-requests-never-get-a-turn.md)).
