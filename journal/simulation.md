# The seeded simulation

## The problem

The model checks rules, not code. It has no batches, log, store, queues or timeouts, and those are
where the rest of the bugs would be.

## The design

The simulation could have driven the protocol's core alone, with a fake log and store. It runs the
whole engine instead: everything concurrent goes through one `Go` function, which the simulation
replaces with its event queue. Log replay, checkpoints, pulls, salvage and placement are thus the
production code, on a disk that keeps a random part of what was not synced. Only the shell is left
out. One job runs at a time, so data races are left to `go test -race ./internal/replica`.

Each seed draws three to five nodes, tiny queues and logs, and a random half of the kinds of fault.
It runs 400 ticks of faults under writes, rivals and queries, checking every answer against all that
was acknowledged or shown before. Then it heals, requires three equal replicas, and shows that the
shard serves with a node dead, in mid-move, or after a restart beside a dead peer.

Faults stay within the promises: one replica at a time loses data, whatever else is going on. No stop
is excused. Every fifth seed also tries retirements and lifts them, and every fourth ends with rivals beside a full disk.

## The long run

The latest run is in [moves-beside-a-loss.md](moves-beside-a-loss.md#the-long-run). Before moves could meet a lost disk,
seeds 1 to 100,000 passed at commit `d96e2b1`, in 3.3 minutes on 24 cores. They ran as 100 processes, each
with `GOMAXPROCS=1 GOGC=400` and `-run Seeds -first N -seeds 1000`. One process keeps only about half of
its cores busy, and long ones were much slower: three that had a third of the seeds each were stopped after 69
minutes, with 71,000 passed. Earlier attempts stopped at the bugs below.

| in those seeds | times |
|---|---|
| facts saved; refused as conflicts; withdrawn | 15.3 million; 5.7 million; 1.1 million |
| answers checked; lifts of an End acknowledged | 13.8 million; 271,000 |
| disks wiped; rolled back; filled | 161,000; 98,000; 121,000 |
| failed fsyncs; power cuts in the middle of an operation | 106,000; 80,000 |
| files with a flipped bit; stored files cut short | 36,000; 12,000 |
| seats moved; restarts beside a dead peer | 26,000; 22,000 |
| replicas that learnt that they were fenced out; void facts dropped | 48,000; 101,000 |
| shards that stopped until the operator's word | none |

## What it found

Those about a dead peer are in [dead-peer.md](dead-peer.md).

| bug | how it showed | test |
|---|---|---|
| A HAVE overtook a barrier. The peer then left the fact out of its answer, while the asker had not confirmed it. An answer lacked an acknowledged reading, with no fault but reordering. The model cannot have this bug: its barriers carry whole sets. | 2 of 40,000 seeds | `TestHaveThatOvertakesABarrierHidesNothing` |
| A late request for a batch's bytes was answered "take it from my store", which excused the barrier in the same way. | reading the code after the above | `TestGoneDoesNotExcuseAFactThatIsSettledHere` |
| One request for bytes got two answers, one without the bytes, which drew another request. Messages multiplied. | 300 seeds passed, but took two minutes | a limit on frames in every seed; `TestEveryAnswerToAWantHasTheBytes` |
| One sync confirmed more batches than are remembered, so a start forgot each time what it had waited for. | 1 of 20,000 seeds | `TestOneSyncThatConfirmsMoreThanIsRememberedPassesABarrier` |
| After a failed fsync and a restart, the log took bytes in the page cache for durable. | designing the simulated disk | `TestRecordsOfAFailedSyncAreWrittenAgainAfterARestart` |
| A late End made a replica drop its vote for a reading. A peer that had seen the End lifted had counted that vote, which then went to a rival. Both settled, with no disk lost. | 4 of the first 600 seeds with lifted ends | `TestAnEndTakesNoVoteAway` |
| A move stalled if a peer learnt of it late and the other died; a node was ready before its damaged log was set aside; a deleted shard came back after a power cut. | single seeds | the seeds only |

## Tests that were changed after they failed

Each change was reviewed apart from its making. Did the old test demand more than the promises, and is
the new one as strict?

| change | verdict | now |
|---|---|---|
| The operator could restart nodes whenever a fence-out had overlapped a loss or a move: 246 restarts in 100,000 seeds. | **Loosened.** Only one disk was lost, so the stop is the system's fault. | Fixed; see [dead-peer.md](dead-peer.md). The excuse is gone, wipes and moves no longer keep away from fence-outs, and one fault aims at that moment. The code before the fix fails 4 of the first 300 seeds. |
| The link cut in a move ran only without timed fence-outs. | **Loosened.** The stop that it had met is real: a replica that was fenced out cannot return while another is dead. | The cut runs in every seed with the old demand, and no seed of the long run met that stop. One may. It cannot be had together with rule 20, and `TestOutcastWaitsForADeadSurvivor` shows it. |
| `TestNewHolderIsGivenTimeToSpeak` froze the holder for 18 ticks, not 35. | The old test was wrong: 35 ticks are up to 70 on a fast clock, and the limit is 40. The new one was slack on slow clocks. | 35 ticks of the run's fastest clock. It fails without the fix. |
| `TestRepairCostsWhatDiffers` allowed a third of a full copy. | Cannot be judged, as the earlier bound was never committed. No promise is involved. | A sixth. The worst of its seeds takes an eighth, and a pull of nothing about half of that. |
| The model's case against trusting a starting peer was dropped. | Sound: it expected a counterexample that is not there, and the rule stayed. | It is kept as `holds/out-one+no-doubt`, now with prompt copies. |
| `sim.Frontier` looks at 32 machines, not one. | Sound. The loader had skipped readings that the oracle expected; the oracle is unchanged. | As it was. Where the frontier also says what is settled, a loss among those machines moves it back and weakens the check. The main benchmark takes that time from its own schedule. |
| The store's damage test lets each read be right or refused. | Sound, and stricter: before, one refusal ended all checking. The scrub must still find the damage, and all must be right after repair. | As it was. |
| `lacuna check` holds a partial answer without figures to the version that it names. | Sound for the amended promise, which is weaker than the first. Such an answer still needs an excuse under P7. | As it was. |

## Can it fail?

Each line was removed in a scratch copy, and up to 2,000 seeds were run with the scripted tests.
The seed is the lowest that failed, at the commit of that run; later changes move the numbers.

| removed | seed | what was seen |
|---|---|---|
| the log's fsync | 1 | synced bytes were missing |
| the fsync before a file is renamed into place | 1 | a damaged manifest |
| 1: checking an offer against the store | 1 | rivals acknowledged |
| 2: the sync before an offer | none | only `TestNothingIsSaidOfAFactBeforeItIsSynced` |
| 3: the sync before HAVE | 6 | an answer lacks a saved reading |
| 4: the sync before confirming | 89 | the same |
| 5: the second disk | 13 | the same |
| 6: a barrier begun after the query | 2 | the same |
| 7: waiting for the own facts; for the peer's; for those left in its store | 2; 6; 1 | the same |
| 9: ignoring fenced messages | 35 | rivals both settled |
| 10: learning tickets from a copy | none | **not caught**; only the model shows that it is needed |
| 11: withdrawing; the copies before dropping | 1; 3 | never heals; rivals both settled |
| 13: emptying an old disk | 548 | part of a refused run was shown |
| 15: the second copy; the flush before serving | 30; 105 | rivals acknowledged; an answer lacks a saved reading |
| 16: keeping pending facts | 406 | rivals both settled |
| 17: no copies while rebuilding | none | only `TestTwoWipesStopTheShardUntilTheOperatorAccepts` |
| 18: one suspect at a time | 1,530 | the shard stops (when a fence-out still cost data) |
| 19: the copy before excluding; ending it on the peer's return | 3; 3 | no service; never heals |
| 19: keeping the returning peer out | none | only `TestSurvivorRestartsJustAsTheDeadPeerReturns` |
| 19: the second survivor's copy; 12: naming a starting peer; 11: both excluding first | none | only the model, and a scripted test each in `exclusion_test.go` |
| 21: dropping void votes | 313 | an answer lacks a saved reading |
| 21: ignoring them; passing that on; renewing votes | none | only scripted tests, and the model for the first two |
| 22: handing over the votes | 989 | an answer lacks a saved reading |
| restating votes at a checkpoint | 17 | the shard stops |

Rules 13, 19 and 22 were missed in earlier runs. The simulation gained a check that runs are saved or refused
whole, one that no exclusion is left after healing, and writes during moves. Rule 10 is probably
masked because serving peers also record each other's tickets from their regular messages.
