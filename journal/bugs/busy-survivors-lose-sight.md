# Beside a dead node, the other two lost sight of each other

**Found by** the project's benchmark of [returning agents](../calm-clients.md).

**Showed as.** `/v1/ready` gave 503 fourteen times in a run, mostly for under a second. Clients then leave a node, and connect to the other anew.

**Cause.** A node calls itself alone once all heartbeats are 200 ms late, so that clients soon leave one that is cut off. Beside a dead node, one late heartbeat was all.

**Fix.** The last of several peers gets 1.5 s. It cannot serve without this node, so clients have nowhere better to go.

**Cost.** A node that loses its links one after another says so 1.4 s later.

**Test.** `TestALateHeartbeatOfTheLastPeerLeavesNoNodeAlone`. The benchmark was not repeated.
