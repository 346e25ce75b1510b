# At the limit on connections, a crowd broke requests in flight

**Found by** a run of 40,000 agents of the first release (the second half of K37), and repeated on one node with a limit of 512 connections.

**Showed as.** 490 sites flushed backlog while 600 producers kept connecting. 33 of 121 live writes and 43 of 121 questions on new connections lost their connection. With 300 sites nothing failed.

**Cause.** Backlog that waits for its turn could hold nearly every connection. The node then had only busy ones to close, or the few that were shaking hands, among which it did not tell an asker from the crowd.

**Fix.** Backlog may wait on about half the connections, and gets 429 beyond that. A crowd's own connections are closed before an asker's. Then 3 of 121 live writes and 2 of 120 questions failed in that run, and one of each with 300 sites.

**Tests.** `TestWaitingBacklogLeavesConnectionsForOthers` and `TestACrowdOfProducersPushesOutNoAskersHandshake` failed without their rules.

**Limits.** With twice as many clients as connections, the node must close some: an idle one just as its client sends, or a new one before its ClientHello is read. Hardly any of that crowd got through, before or after.
The manual asks for one connection for each agent. With the usual limits on open files, the lane's room is the tighter bound, and nothing changes.

**Open: `crowd-at-the-limit-breaks-requests`.** With 256 clients on 128 connections, 28 of 2,211 requests lost their connection, and none of 2,640 with 100 clients.
No further fix was built. A server cannot close an idle HTTP/1.1 connection without the risk that a request is on its way, and closing none would let idle clients keep all others out.
Nothing is lost, since a write that has no reply is sent again.
