# Moving replicas

## The problem

Nodes come and go while every promise holds, also when another node fails during a move.

## Choices

| question | rejected | chosen |
|---|---|---|
| What moves? | Slices between shards. Two replica groups would have to agree on a source's facts while it moves. | Whole shards, one seat at a time. The number of shards is then fixed at formation, and shards that grow unevenly stay so. |
| How does a node join? | A flag of its own, which is one more thing to get wrong at the next restart. | A node that is not a member joins the cluster of its `--peers`. |
| Who remembers a move? | The command that asked for it. | Nobody: the leader compares the placement with its goal ten times a second, and each step is a revision. Resuming needs no code. |
| When is a dead node replaced? | At once, which copies a node's share for every reboot. | After ten minutes, and only where the other two replicas serve. |

These were settled by argument. The planner is pure, and `TestMovesStaySafeAndEndWhateverHappens` runs it against random
joins, drains and failures. Growing from three nodes to six makes 72 moves, which is the least possible.

## What real nodes showed

Six processes on one shared machine, with 8,000 machines and 311 million readings, under `lacuna bench` at 60
questions a second, growing from three nodes to six and back:

| run | grow | shrink | failed | wrong | longest stall |
|---|---|---|---|---|---|
| no failure | 3.0 s | 2.8 s | 0 of 2,736 | 0 | 107 ms |
| a node killed in each phase, and back after 4 s | 6.6 s | 6.4 s | 0 of 2,122 | 0 | 147 ms |

That was too gentle. A test that asks every 5 ms through clients that never retry found three faults:

- **Refusals in 3 of 54 runs.** A node that lost one seat between barrier and scan failed its whole request, for all
  48 shards. With one node dead and another just taking a seat, some shard had no replica left to ask. The first
  guess, a plan with outdated seats, was wrong: in two of the three, the shard's seats were current. Failed shards
  are now asked for again while seats move. Then 150 of 150 runs passed.
- **Replacing a dead node took 49 s instead of 5.** A third of the learners tried to copy from the dead holder first.
- **A refusal when a barrier's peer died**; see [inventory.md](inventory.md).

Every node also turned unready for a moment at each seat that it took, which would have made a load balancer drop
them all during a drain. A seat that is being handed over no longer counts against readiness.

`lacuna check`, over TLS, found every promise that it tests kept through growing and shrinking with a node killed in a
move (4,139 requests, none refused). In two more runs a leaving node also stayed dead, and two and three writes got 503
after ten seconds. Four were told that a rival was being decided, and the fifth was sent together with one of those:
two rivals cannot be decided while the third replica is away.
