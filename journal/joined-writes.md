# Joining small writes

## The problem

An agent's write is five readings. Each was a call to an origin, offers to two peers, their replies, a confirmation and
three syncs, and most of its processor time was the kernel's. Agents write in the first quarter of the period, so
40,000 make 5,300 writes a second, which filled six nodes of four cores. [agents.md](agents.md) has the setting.

## Options

**One batch for each shard** would also save the protocol's own work. But 5,300 writes a second over 72 shards are less than one
for each shard in 10 ms, so there is nothing to merge, and a merged batch shares its fate: one contested fact holds up and fails the others. Not built.

**Leaving together** was chosen. Writes that are dispatched at one instant share the call to each origin, the frames between replicas
and the syncs, since all of those already take whatever is waiting. Each write keeps its own parts, and so its own batch and
verdicts. One link remains: an origin replies when it has judged all the parts of a call. So the hedge against a slow but healthy origin is
made for each write alone, and a contested fact costs its companions that hedge's 120 ms.

**When to wait.** A fixed 20 ms would hold sixteen writers in a closed loop to 800 writes a second. So the first four go at once, and
the others gather only until those are done and none has come for 3 ms.

## Measured

An ordinary day without questions, one run each. Cores are those of the six processes together, over a whole period.

| longest gathering | cores | live write, ms: median, p99 |
|---|---|---|
| none (72531e9 without joining, on other machines of the kind) | 2.75 | 59, 176 |
| 20 ms | 2.35 | 72, 111 |
| **10 ms** | 2.43 | 67, 107 |

With the tunnels, joining took the hosts from 4.8 to 4.5 cores. We expected more, and expected 20 ms to save much more than 10. What is left is spread thin: a fifth is HTTP and TLS, a sixth the protocol's work for each batch, and a sixth
Go's scheduler waking threads.

In a storm a node takes only about 450 writes a second in each lane, so 10 ms gathered four or five. The wait is now half of what origins
lately take, up to 60 ms, and a small write takes a quarter of its cost from the lane's window, since it spends its turn gathering. Together they took the
median backlog from 11 to 7 s, and the last from 25 to 20. The price is that a node which questions keep busy also gathers live writes for longer.
