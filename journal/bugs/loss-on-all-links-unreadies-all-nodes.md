# Losses on all links made all nodes unready

**Found by** an outside test of the storm changes at b27b227. It was a regression of adb37fe, [the fix for one lossy node](lossy-node-gives-503.md).

**Showed as.** All links lost 10% of their packets, and were cut once for 1.5 s. No node was ready at 66 of 101 probes, though no request failed.

**Cause.** "All my links lose packets" was taken for "the fault is mine". It is true of every node when the network loses them. A dead peer's link also kept its losses for good.

**Fix.** The echo of a heartbeat is 1 if the node is ready and has a clean link. A node blames itself only if a lossy link leads to such a peer, heard in the last 12 s (`peer/loss.go`).
So it leaves the load balancer only when a better node is known. The 1 is sent only once the set of features is on; until then no node is unready for losses.

**Tests.** `TestNoNodeIsBlamedWhenAllLinksLosePackets` fails with the peer's word left out of the rule. `TestAnEchoTellsWhetherThePeerIsSound` covers the echo.
The cases of `TestANodeIsLossyOnlyIfAllItsLinksAre` gained the peer's word. The script gave 0 of 101 in four runs at 10%, 0 of 101 at 5% and 0 of 240 at 25%. `lossy-node-gives-503` still holds.

**Tried.** At first a link was clean with one loss in 32 heartbeats. Some node was always ready, but links looked clean by luck, and single nodes were unready at up to 56 of 101 probes. With one in 64 that fell to 1.

**Cost.** A lossy node stays ready if no peer has a clean link, as with two lossy nodes of three. After losses end, a link takes about 6 s to be clean.

**An older cause.** With a node dead and 15% lost, neither of the others was ready at 5 to 12 of 401 probes, and once at 15 of 241, which fails the script. f8b9c46 gave 2 to 17 of 401.
One resent heartbeat made a node think that it was alone. Over a lossy link to a peer that is no better off, it waits 1.5 s for that, so such a node
leaves a load balancer later if it is then cut off. `TestAResentHeartbeatLeavesNoNodeAloneOnALossyNetwork` failed before. Three runs then gave 6, 0 and 0 of 401; in the first, barriers did fail.
