# Streams within the quota killed the nodes

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** Two sites filled their 256 MiB with 3.3 million streams, and sent each a reading. All three nodes passed 2
GiB.

**Cause.** The quota counts 160 bytes for a stream, whatever the nodes' size. A replica keeps several times that for a
source.

**Fix.** Write tokens may declare as many streams as fit in half of a node's memory, at a kilobyte more for each that it
holds, and one site a quarter of that. Nothing that is declared already is refused.

**Test.** `TestASitesStreamsAreLimitedByTheNodesMemory`. It fails without the fix.

**Tried, and cost.** The kilobyte is an estimate from the structures, not a measurement. The asked node and the leader each
go by their own memory, so a smaller third node is not heard. An administrator is not bound, so that a restore is never
refused for it.
