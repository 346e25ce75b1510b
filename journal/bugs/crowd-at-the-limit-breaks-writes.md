# At the limit on connections, a crowd broke requests in flight

**Found by** a run of 40,000 agents of the first release (the second half of K37), and repeated on one node with a limit of 512 connections.

**Showed as.** 490 sites flushed backlog while 600 producers kept connecting. 33 of 121 live writes and 43 of 121 questions on new connections lost their connection. With 300 sites nothing failed.

**Cause.** Backlog that waits for its turn could hold nearly every connection. The node then had only busy ones to close, or the few that were shaking hands, among which it did not tell an asker from the crowd.

**Fix.** Backlog may wait on about half the connections, and gets 429 beyond that. A crowd's own connections are closed before an asker's. Then 3 of 121 live writes and 2 of 120 questions failed in that run, and one of each with 300 sites.

**Tests.** `TestWaitingBacklogLeavesConnectionsForOthers` and `TestACrowdOfProducersPushesOutNoAskersHandshake` failed without their rules.

**Limits.** With twice as many clients as connections, the node must close some: an idle one just as its client sends, or a new one before its ClientHello is read. Hardly any of that crowd got through, before or after.
The manual asks for one connection for each agent. With the usual limits on open files, the lane's room is the tighter bound, and nothing changes.

**Open, but rarer: `crowd-at-the-limit-breaks-requests`.** A server cannot close an idle HTTP/1.1 connection without the risk that a request is on its way, and closing none would let idle
clients keep all others out. But it can close one with a reply that says so. So a node keeps an eighth of its places free, or 256 at most, by ending connections in that way. It does not while
one has been idle for 75 s, which should go first. `TestNearTheLimitRepliesEndTheirConnectionsAndNoIdleOneIsClosed` failed without that.

| broken requests, on an overloaded machine | before | after |
|---|---|---|
| 256 clients on 128 connections, ten requests a second each | 4.5 to 7.1% (nine runs) | 0.1 to 3.6% (ten runs) |
| 1,024 clients on 512, one a second | 7.6 and 10.5% | 0 and 1.3% |

What is left comes, it seems, from bursts of newcomers that outnumber the free places. A trial build had those wait for up to half a second. It gave 0 to 3.4% in the first row, which is no better, and a
longer wait would put questions behind a crowd in the kernel's queue. Nothing is lost, since a write that has no reply is sent again.

**Its cost.** Clients beyond the kept places connect anew for each request, a little before the limit is reached.
