# Live readings first

## The problem

Waiting backlog slowed a node's handshakes, so an agent's live reading waited behind others' backlog. And by the code, a real agent could return with four writes on two connections:
a stale live batch, the first minutes of its backlog, a newer live batch, and the rest. Figures are single runs on three nodes of one core, on a busy virtual machine.

## Decisions

**Backlog yields to queued handshakes,** as it does to questions, and keeps a quarter of the time. A live write may ask for an appointment. An agent that does not ask
gets its appointment as a 429 once the queue is long. Nobody is held to one, so a wrong estimate costs a refusal.

| 20,000 agents, no questions | live: median, last, s | last backlog, s | refusals |
|---|---|---|---|
| third version | 5.0, 8.6 | 8.7 | 0 |
| new nodes, its agents | 4.8, 8.7 | 13.9 | 15,846 |
| both new | 3.9, 7.5 | 13.4 | 377 |

We expected more. The handshake and live write are about 0.95 of a return's 1.3 ms, so there is little backlog to move out of their way, and **the last backlog comes later**.
TLS took a third of a node, and first touches of memory a fifth.

The spacing of appointments is a constant, and both sides of it cost. At 0.8 ms a core, as in the table, nodes idled. At 0.5 ms, 40,000 agents beside questions met 108,000 refusals. Wider spacing for refused ones and growing pauses in the client
left about 26,000 shortly before the end, but gave 10,000 agents an idle tail of 2 s. We settled on 0.7 ms and a longer queue, which were not measured at those sizes. Following the measured rate may do better.

**A held-up batch is renewed,** and no backlog is taken from the queue meanwhile. So a return is one live write and one backlog. Up to 256 old readings follow the live ones in that write, which is 25 minutes of five metrics.
Two hours would put all backlog in front of the last agent's live reading again.

**Joining by shard lost** (commit "Join the small writes of a shard into one batch"). At 5,333 live writes a second, six nodes used 2.57 cores with it and 2.59 without, in medians of seven turns. A return of 10,000 cost 14.9 and 15.0 s of processor time with it,
and 12.7 and 16.1 without. A joined batch also shares its fate.
