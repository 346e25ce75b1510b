# The client tells a frozen node from a slow call by asking

## Problem

A frozen node must stall a call for less than 250 ms. Its kernel still accepts connections, so nothing
fails: the call is just slow. But the heaviest questions are allowed a second, and a backlog write may be
held for several, so a slow call is normal too.

## Options

- **A fixed delay before hedging.** To meet 250 ms it would duplicate every heavy question and every held
  write, exactly when the archive is busiest. Not built.
- **A delay from the recent latency of like calls.** One endpoint serves questions whose goals run from
  25 ms to a second, and the client cannot tell which it is asking. Not built.
- **Ask the node.** Once a call has waited 40 ms, probe `/v1/ready`. Hedge only if the probe is overdue or
  says no. All calls share one probe a node, and an idle client sends none. Chosen.

A probe is overdue after 100 ms plus three round trips (a new TLS connection takes three). The round trip
is the least of the last four, so that the late reply of a thawed node does not slow the next discovery.
The client does not know the distance before its first probe, so the first slow call to nodes more than
about 100 ms away may be duplicated.

## Measured

Three nodes on loopback on a busy machine. One client flushed 30 readings and asked one question at a time,
for 8 s a run, while one node was stopped for 3 s, or killed.

| fault | median write / question | longest write | longest question |
|---|---|---|---|
| none | 2.6 / 1.3 ms | 14 ms | 6 ms |
| SIGSTOP, three runs | 2.3 to 3.7 / 1.2 to 1.6 ms | 125, 126, 107 ms | 145, 145, 147 ms |
| SIGKILL | 4.0 / 1.7 ms | 106 ms | 146 ms |

No call failed. The longest waits include the archive's own discovery of the fault.

## What it does not cover

A producer that writes seldom cannot afford the probe's second connection; see [40,000 agents](agents.md).

The client is only as quick as `/v1/ready` is honest. At first, a node cut off from its peers but not
from clients went on saying that it was ready until its replicas gave up, and a question sent to it waited
3.1 s for its 503. So readiness now also asks the heartbeats, and a node that suspects every peer says no.
A node that still reaches one peer, but no second replica of some shard, is found out only by its replicas.

A 429 to a write holds the write back from every node, because resending a large body to each would feed
the storm that the 429 is about. A 429 to a question moves on at once.
