# A dead connection stalled a relay for minutes

**Found by** an outside check of the promises, whose proxy keeps dead connections open. An [earlier check](../promises-checked-with-stored-totals.md#a-second-reading) had seen a stall of 70 s, and could not explain it.

**Showed as.** A pool's relay logged "has had no reply for 2m40s", while new connections to all nodes worked. The cluster was lost and restored in that time, and the relay, which was waiting for that one reply, sent nothing for over a minute after it. Nothing was lost.

**Cause.** A producer gives a request [10 s](k24-write-hangs-on-dead-connection.md), and that doubled with every failure of the call at that node. Refused connections counted too, and an outage has four of those within a second.
So the connection that died as a link came or went got 160 s, or 24 minutes with a backlog. The earlier reading had tried only calls without former failures, and so measured 10 s.
The next attempt could also take another idle connection that had died with the first. Three of those cost 10 + 20 + 40 s. The earlier run's folder is gone, so we cannot say which of the two it met.

**Fix.** Only an attempt that was given up for its silence doubles the time, and it closes the client's idle connections.

**Test.** `TestADeadConnectionCostsAProducerOneWait`, of which each story fails without its half of the fix.
