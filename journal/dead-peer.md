# Restarting while a peer is dead

## The problem

A start copies from both peers, because its own disk may be an old one. With one peer dead, a
restart of a second node stopped the shard until an operator vouched for the disk.

## Options

| option | verdict |
|---|---|
| trust a disk that was shut down cleanly | A backup of a clean disk is clean too. |
| only replace dead nodes automatically | Useful, but a cluster of three has nowhere to move to. |
| the survivors fence the dead peer out and copy from each other | Chosen: rules 18 to 21 of [docs/replication.md](../docs/replication.md). |

It has a cost. A replica that was only cut off must start again and rebuild, and needs both peers for
that. So the survivors wait 30 s before they do it.

## What went wrong on the way

The idea sounded obviously safe. Its first version was written alongside the rest of the protocol,
before the model was extended, and it had these faults.

| fault | found by | remedy |
|---|---|---|
| A replica that heard nobody consented to fencing out both its peers. Both forgot their votes, and an acknowledged fact was on no disk. No disk had failed. | the simulation, as a shard that stopped (5 of 20,000 seeds); the model then showed the loss in 9 steps | consent about one peer at a time, taken back only with the other's answer |
| That consent was forgotten in a start with `--trust-disk`. I had seen this, and judged it too rare to matter. | the simulation, 3 times in about 35,000 seeds | it is logged |
| One survivor let the returning peer in while the other kept it out, and all three waited. | the simulation, seed 49 | rule 21 |
| A new holder of a seat counted as silent since its peers' start, and was fenced out at once. | the simulation, once in about 10,000 seeds | silence counts from the change of seat |
| Two rivals at the two survivors were never decided, since a withdrawal asked both peers. | `lacuna check` on real processes | an excluded peer is not asked, and rivals bring the fence-out forward to 3 s |
| With that change, a wiped survivor could copy a withdrawn fact from the peer that did not know it was out. | the model, in 16 steps; no seed had found it | every answer to a fence names the third seat's ticket, and no copy is taken before |
| The dead peer returned while one survivor was wiped and the other restarted. All three waited for the operator. | the simulation without its excuse for that, 6 stops in 3,000 seeds; 1 in 8,000 after the remedy | if two rebuild, one has lost data, so the third's disk is not old; and a replica that rebuilds does not end the exclusion that it needs |

One guess was wrong the other way. I expected a counterexample if a starting peer's word were taken
without the asker's own disk agreeing. With one old disk and one restart, 99.6 million states held
without that condition. It stays, since larger budgets were not searched.

Still open: if the third replica is heard but cannot sync, two rivals wait for its disk. Fencing out a
peer that is merely slow would force rebuilds under load.

Also open: a fence-out costs its replica the unconfirmed facts, so a real loss while nobody excludes it
stops the shard. The replica would have to keep those facts, and rank them below its peers'. That was
not built.

## What the model covers

`go -C protocolmodel run . -run '^holds/out' -bits 28`. Each case has both survivors' fence-outs, at
any moment, and unlimited loss, duplication and reordering. All hold.

| facts | besides the fence-out | checked | million states |
|---|---|---|---|
| two rivals | nothing; the peer comes back | safety, progress | 0.7 |
| one | one restart; two restarts; a wipe; an old disk. The peer stays dead | safety, progress | 3.9; 38; 2.1; 6.0 |
| two rivals | a withdrawal. The peer stays dead | safety, progress | 12 |
| one, with queries | a wipe | safety | 82 |
| two rivals | a wipe, keeping fenced messages | safety | 52 |
| two rivals | an old disk; a withdrawal; a wipe and a withdrawal | safety | 9.9; 6.1; 66 |
| one | two wipes; a wipe and a restart; an old disk and a restart | safety | 7.0; 26; 100 |

The model treats consent as one step, and does not have moves, damage to single days, lifted ends or a
second absence. Only the simulation covers those. Its first search with fence-outs kept whole states in an unbounded queue, and
took all 125 GB of the machine; states are now packed, and the queue has a limit.
