# Restarting while a peer is dead

## The problem

A start copies from both peers, because its own disk may be an old one. With one peer dead, a
restart of a second node stopped the shard until an operator vouched for the disk.

## Options

| option | verdict |
|---|---|
| trust a disk that was shut down cleanly | A backup of a clean disk is clean too. |
| only replace dead nodes automatically | Useful, but a cluster of three has nowhere to move to. |
| the survivors fence the dead peer out and copy from each other | Chosen: rules 18 to 21 of [docs/internals/replication.md](../docs/internals/replication.md). |

It has a cost. A replica that was only cut off must start again, and needs both peers for
that. So the survivors wait 30 s before they do it.

## What went wrong on the way

The idea sounded obviously safe. Its first version was written alongside the rest of the protocol,
before the model was extended, and it had these faults.

| fault | found by | remedy |
|---|---|---|
| A replica that heard nobody consented to fencing out both its peers. Both forgot their votes, and an acknowledged fact was on no disk. No disk had failed. | the simulation, as a shard that stopped (5 of 20,000 seeds); the model then showed the loss in 9 steps | consent about one peer at a time, taken back only with the other's answer |
| That consent was forgotten in a start with `--trust-disk`. I had seen this, and judged it too rare to matter. | the simulation, 3 times in about 35,000 seeds | it is logged |
| One survivor let the returning peer in while the other kept it out, and all three waited. | the simulation, seed 49 | a serving replica lets it in only while the other serves (rule 19) |
| A new holder of a seat counted as silent since its peers' start, and was fenced out at once. | the simulation, once in about 10,000 seeds | silence counts from the change of seat |
| Two rivals at the two survivors were never decided, since a withdrawal asked both peers. | `lacuna check` on real processes | an excluded peer is not asked, and rivals bring the fence-out forward to 3 s |
| With that change, a wiped survivor could copy a withdrawn fact from the peer that did not know it was out. | the model, in 16 steps; no seed had found it | every answer to a fence names the third seat's ticket, and no copy is taken before |
| The dead peer returned while one survivor was wiped and the other restarted. All three waited for the operator. | the simulation without its excuse for that, 6 stops in 3,000 seeds; 1 in 8,000 after the remedy | if two rebuild, one has lost data, so the third's disk is not old; and a replica that rebuilds does not end the exclusion that it needs. Both special cases went with the change below |

One guess was wrong the other way. I expected a counterexample if a starting peer's word were taken
without the asker's own disk agreeing. With one old disk and one restart, 234 million states hold
without that condition. It stays, since larger budgets were not searched.

## A fence-out must not cost data

At first a replica forgot its unconfirmed facts as soon as it heard that it was fenced out, and counted as
rebuilding. So a fence-out was a second loss: beside one wiped disk, the shard stopped (47 of 100,000
seeds, with the simulation keeping the two apart as far as it could), and a saved reading could be gone.
`TestFenceOutAndOneLostDiskLoseNothing` shows that on the old code.

The outcast has to forget, since the survivors may have withdrawn a fact that it had settled. But it need
forget only if they could have.

| option | verdict |
|---|---|
| keep the facts, ranked below the peers' | Reasoned only. Whether to promote them depends on answers from two peers at two moments, and a wipe between them makes the pair wrong. |
| forget once one survivor that excludes it has given a copy | Reasoned only. The copy can hold rivals of what must not yet be dropped, so the log needs a fourth state of a fact. |
| forget on the word of one survivor that has copied | The model loses an acknowledged fact: `without/19-both-copy-before-excluding`. |
| say "forget" with a higher kind of ticket | Reasoned only. A later ticket hides it, or else an old disk can bring it up against newer votes. |
| void the votes only when both survivors have copied, and do nothing without the third before | Chosen: rules 19 and 21. |

Forgetting is then no loss, as everything is on two other disks, and the outcast is just a replica that
restarts. That removed two special cases from the start, and cost three tickets in each message and one more
round before an exclusion. Consent about one peer at a time has no counterexample with one fact, two fence-outs and no disk fault
(`holds/two-out-at-once`); it stays to spare the shard two restarts at once.

The new cases of the model then found an older hole, in 25 steps and with two wipes in a row. A returning
replica counted a fence that a lost disk had recorded, took that disk's late copy, and held a fact that its
peers had gone on without. A start now records its peers' tickets from their first answers, and counts no
answer of a life that has ended. The model needs only the first half within its budget; by reasoning, the second
needs a withdrawal on top. Random walks through the model with larger budgets (600,000 of them) missed this
hole when it was put back, so they were not kept.

## Rivals, and a third replica that is heard

A withdrawal needs the third replica's fence, so two rivals waited for as long as its disk was full or
hung. `lacuna check` counted 24 such requests as violations of P7. Fencing out every slow peer would
have made load cause restarts. Now each message says whether the sender's log has stalled, and the other two
act on that only while they hold rivals.

Working on that showed two more ways to hold rivals up.

| cause | remedy |
|---|---|
| The third was rebuilding, so it refused nothing and gave no copy. | Fencing it out would restart its rebuild with every pair of rivals. It gives a copy instead, which counts if the other peer's copy names its ticket (rule 12). |
| A producer sent its withdrawn fact again before the rival's next offer came, and took the vote back. Seed 1800 went round for 1,000 ticks. | The freed vote goes to the offer that was refused last. 400 pairs of rivals took 416 withdrawals, and 2,403 without this. |

## Why an outcast cannot return through one survivor

C is fenced out, B dies, and C returns. Two sound disks are up, and yet the shard waits for B. That cannot be
had together with rule 20. Suppose that C did return through A alone:

1. A and C save f. B was only cut off, and hears nothing of it.
2. A restarts, on a disk from before C's return, and reaches only B.
3. A's disk and B are exactly as they would be if C had stayed dead. In that case rule 20 has A serve.
4. A and B answer without f, although only one disk was old.

No rule for A or B can tell the two runs apart, so one of the two starts has to wait. The model keeps this
as `without/26-reading-the-pardons`.

| way out | verdict |
|---|---|
| give up rule 20 | A restart beside a long-dead peer would wait. That state lasts for days; an outcast's return takes seconds. |
| let B's word expire | Safety would depend on clocks, and a survivor that was down for long could not start. |
| a witness outside the shard, such as the inventory | A cluster of three has none: its voters are the same three disks. Larger ones could use it, but every start from one peer would then need the inventory's quorum, where it needed none. [Built later](sponsors.md). |

So in a cluster of three, such a replica counts as down until it is ready, and `/v1/ready` says so. `--trust-disk` is refused, as
the fault is in what B believes, not in C's disk. Starting B's name on an empty disk ends the wait and loses nothing.

## What the model covers

`go -C protocolmodel run . -run '^holds/out' -bits 29`, at commit `9bf5745`. Each case has both survivors'
fence-outs, at any moment, and unlimited loss, duplication and reordering. All hold.

| facts | besides the fence-out | checked | million states |
|---|---|---|---|
| two rivals | nothing; the peer comes back | safety, progress | 0.9 |
| one | a wipe; an old disk; a restart. The peer comes back | safety, progress | 4.0; 14; 5.3 |
| one | one restart; two restarts; a wipe; an old disk. The peer stays dead | safety, progress | 5.3; 70; 4.0; 14 |
| two rivals | a withdrawal. The peer stays dead | safety, progress | 20 |
| one, with queries | a wipe | safety | 85 |
| two rivals | a wipe, keeping fenced messages | safety | 28 |
| two rivals | an old disk; a withdrawal | safety | 27; 10 |
| one | two wipes; a wipe and a restart | safety | 15; 70 |
| two rivals | a wipe and a withdrawal; two wipes. Prompt copies | safety | 79; 26 |
| one | an old disk and a restart. Prompt copies | safety | 232 |

With prompt copies, those of rule 19 arrive at once. Without that, the first and the last of those three cases
were stopped unfinished at 215 million states, with no violation. Fencing out above the replica's next
ticket (rule 18) once had a counterexample. It has none in 193 million states once the invariant exempts a replica that starts with void votes; the old invariant still fails there, on a replica that serves nobody. The rule stays.
So does the renewal of votes (rule 21), whose one counterexample went through the hole above: 49 million states hold without it, with prompt copies.

The invariant at first exempted every replica with void votes, also one that serves, and the three largest cases had been dropped for their
prompt forms. An audit asked for the narrower exemption, and for those cases, which are `holds/vast`. With it, every case in the table but the last held again, as did the
variants of rules 18 and 21. The last, and the three vast cases with delayed copies, were not run again.

The model treats consent as one step, and did not have moves ([it has now](moves-beside-a-loss.md)), damage to single days, lifted ends or a
second absence. Only the simulation covers those. Its first search with fence-outs kept whole states in an unbounded queue, and
took all 125 GB of the machine; states are now packed, and the queue has a limit.
