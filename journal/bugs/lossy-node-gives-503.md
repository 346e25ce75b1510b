# A node that lost packets was ready by luck

**Found by** the project's own fault tests (K25), and shown by an outside test of storms at f8b9c46 (`lossy-node-gives-503`).

**Showed as.** A node lost 30% of the packets to and from its peers. In one run 71 of 301 questions there got 503, and it said that it was ready to 120 of 201 probes.

**Cause.** TCP's back-off outlasts a barrier's 3 s and breaks connections, and each replica was asked only once. Readiness rested on the last four barriers, which often pass by luck.

**Fix.**

- A question whose shards failed for a lost connection or a barrier's time-out asks again for up to 7 s, if two replicas of each have been heard since shortly before it began (`query/fanout.go`).
- The transport counts the heartbeats that the kernel had to send again (`peer/loss.go`). A node whose links to all its peers lose packets, and that has failed a barrier in the last 30 s, is not ready.

Asking again was not enough alone: 46 of 601 and 23 of 301 questions still failed, some after 8 s at a node that had been ready. With both, 2 of 1,806 failed, and the node never said that it was ready.
Over TLS, 196 of 1,806 failed there, and 76 of those had no reply in 12 s. So the last try ends after 9 s. The first has no such limit: in a later run 390 of 1,806 failed at the unready node, 31 of them without a reply.

**Tests.** `TestReplicasAreAskedAgainAfterLostMessages` failed before, and `TestANodeThatLosesPacketsIsNotReadyByLuck` without its rule. `TestANodeIsLossyOnlyIfAllItsLinksAre` guards the sound nodes.

**Considered.** Staying unready for longer after each relapse needs no count of losses. But in an overload every node fails barriers now and then, and all would leave the load balancer together.

**Cost and limits.** In the 3 s after a node is cut off, or two replicas freeze, a question may wait up to 9 s for its 503 instead of 3. If the whole network loses that many packets, no node is ready, though they answer.
A node with one living peer cannot tell whose link is at fault, and only asks again. Losses are counted on Linux alone.

The first two of these costs were mended later: see [the late refusal](silent-peers-delay-the-refusal.md) and [losses on all links](loss-on-all-links-unreadies-all-nodes.md).
