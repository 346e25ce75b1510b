# A move beside a lost disk

## The problem

A seat passes from A to D. A and B have saved f, and C has not. A is cut off, and B starts on an old
disk. D, which started like any empty replica, took copies from B and C, served without f, and so had A
delete the last copy. One disk had lost data, which is within the promises. With B wiped, the shard
stopped instead, and the remedy that `/v1/ready` named, `--trust-disk`, dropped f too.

The mistake was to treat a new holder as an empty disk: beside one real loss, that makes two. Neither check
could see it. The model had no moves, and the seeds counted a move as the one lost disk.

## Options

Only the last was built.

| option | verdict |
|---|---|
| D takes no starting peer's copy while a former holder is named | Safe, and the handover only worked if A had served until it stopped. So after a restart of A, a starting B and D wait for each other for ever. A trial of it left seeds that never healed. |
| D pulls A's store, and nothing else | B may have acknowledged f while it was only settled at A. |
| A stays a voter until D serves, as in joint consensus | Every rule would get a form for four seats, and a dead A would still need a way out. |
| D takes over A's disk, in any state, and starts as A would have | Chosen. A move is then a restart, and rules 13 to 21 apply as they are. |

What each part gains by itself:

| part | without it | shown by |
|---|---|---|
| D believes only serving peers until it has A's disk | the loss above | `without/22-waiting-for-the-former` |
| D does not start from one peer until then | A, which never heard of the move and excludes C, later lets B start from an old disk | `without/22-never-from-one-peer` |
| A logs that its seat is gone | the same, after A restarts on an inventory that it could not save | `TestFormerHolderThatExcludesAPeerLetsNoOldDiskStart` |
| D leaves A's votes if a peer has voided them | a withdrawn fact comes back | `without/22-leaving-void-votes` |
| peers that excluded A tell D not to wait | a restart during the replacement of a dead node waits for the dead node | `without/24-passing-over-an-excluded-former` |
| the leap of the incarnation | a late fence from an earlier disk of D has it discard its votes | `without/23-leaping`, until [rule 13 changed](bugs/sound-disk-discarded.md); none since |
| no second change of seats while a former holder is named | the inventory named only the first former holder, so the second deleted its copy at once. Found by reading | `TestSeatMovesAgainOnlyOnceItsFormerHolderIsNotNeeded` |

## What it costs

If A dies, and B restarts before D serves and before A is excluded, the shard waits for A. It cannot do
otherwise: D sees just what it would see if A were cut off and B's disk old. Starting A's name on an empty
disk ends the wait. `--trust-disk` on D does not, as that flag is given to a whole node for some other
shard's sake. A former holder with a full disk no longer hands over, and D copies from the two peers.

## A backup from the middle of a start

B takes ticket 2, is backed up, is wiped before a peer has recorded that, and takes ticket 2 again. The
backup then has the ticket that the peers know, and its old votes come back. The limit was documented, and it
takes only one replica losing data: the model finds it in 17 steps (`without/21-voiding-earlier-votes`).

| option | verdict |
|---|---|
| a rebuilding start skips a ticket | Reasoned only. A rollback that goes unnoticed takes the same ticket too. |
| a random part in each ticket | Reasoned only. The first life's late fence can be the higher one, and then a sound disk is discarded. |
| a second round of fences in each start | Sound, at the price of a round trip and three syncs. |
| peers void a replica's earlier votes when they hear of its renewal | Chosen. The field was in every message and record already. |

A starting replica's copy can end a withdrawal, so the renewal had to come before the end of a start. I first put it
at the moment when the fences are recorded (commit `2a660d4` still has that), and reasoned that any void would be
known by then. It is not: a wiped peer can record the fence, and hear of the void later. Over 70,000 seeds missed
this, and the model's old case with two wipes and a fence-out found it in 20 steps
(`without/21-renewing-only-with-copies`). A replica now renews once both peers have answered with copies, before it has
pulled their facts.

The same field tells D whether A's votes still count. Recorded tickets could
not: D's own fence overwrites them.

## What the wider seeds found

The seeds now lose any disk at a change of seats, take backups at any moment, and keep nodes on old or unsaved
inventories. The first version's protocol fails 97 of seeds 1 to 1,500: 90 never heal, and 7 lose a reading.
The first form of that fault found only the stops (36, and no loss), until it saved its last writes just before the
seat changed hands, with the third replica and the learner cut off.

Four more bugs came up. All were in the first version, and three need no move.

| bug | how often | test |
|---|---|---|
| A ticket read from the unsynced end of the log was spoken at once. After a power cut, the sound disk looked old. | 1 of 3,600 seeds | `TestTicketIsNotSpokenBeforeItIsDurable` |
| A vote that had lost to a stored fact came back from the log, and displaced a later vote that a peer had counted. After `--trust-disk` on a current disk, two rivals were both stored. | 1 of 7,200 | `TestRestartKeepsTheLaterOfTwoRivalVotes` |
| Beside a peer that had lost its log, a start took a lower round than its disk's, and then looked old. | 1 of 7,200 | `TestTicketNeverGoesDown` |
| An answer that waited for a sync went to a holder that had been replaced, with the seats mixed up. | 2 of 19,800 | `TestFenceIsNotAnsweredOnceItsSeatHasMoved` |

An invariant added for the last one at once caught a barrier that also kept a replaced peer, there without harm.

Each of ten lines of the new rules was removed in turn. Seeds 1 to 300 caught only the removal of the whole
handover, so each now has a scripted test that fails without it.

## The model

A fourth replica is the former holder. Each node learns of the move when it likes, and a lost disk forgets it.
A move multiplies the states, so cases with fence-outs put the exclusion first, then the move, then the
other faults. The model leaves out a second move, and an inventory that is not saved; the seeds have both.

Two counterexamples were the model's own: messages for D reached A, and A's tickets ran into D's. One changed the
wording of the promise. If A loses its disk after handing over, and serves again beside two peers that have not
heard of the move, a second wipe loses a fact. So a former holder's loss counts until its move has ended.


These cases hold under the final rules, at commit `6242844`.

| facts | faults | checked | million states |
|---|---|---|---|
| one | a move and: a wipe; an old disk; two wipes | safety, progress | 1.1; 2.3; 18 |
| two rivals | a move and: a withdrawal; a wipe; an old disk | safety, progress | 1.5; 4.4; 9.3 |
| one | an exclusion, then a move | safety, progress | 0.9 |
| one | an exclusion, a move and a wipe | safety | 58 |
| two rivals | a backup at any moment, a restart and a wipe | safety, progress | 8.5 |
| two rivals | an old disk and a withdrawal: with queries; with a restart | safety, progress | 9.2; 24 |
| two rivals | a fence-out and: two wipes; a wipe and a withdrawal | safety | 38; 184 |

The other `holds` cases did not run to their end after the last change to the renewal. Three with moves, now under `holds/vast`, have never
finished, and found nothing before they filled their tables: an exclusion, a move and an old disk (107 million states),
a move with a wipe and a withdrawal (107 million), and a move from a dead holder with a restart (54 million).

## The long run

Seeds 400,001 to 432,400 passed at that commit: 28,000 seats moved, 63,000 disks were wiped and 57,000 rolled back,
and 11,000 times a loss was aimed at a move that was under way.

One earlier seed in 60,000 failed by the simulation's own mistake. A wiped former holder's loss passed to its
successor, which was replaced before it had rebuilt, and the simulation then allowed a second wipe. It now follows the
loss with the seat.

The changes also moved `TestWithdrawnVoteGoesToTheRival` onto a seed that broke its limit. The first version breaks it in 9 of
300 seeds: when one clock runs twice as fast as the other, both replicas withdraw together every time. Each
withdrawal now puts the next off by a random time, and none of 300 breaks the limit, which is unchanged.

The seeds at first excused a second loss until the former holder was released. That is wider than the promise by the moments in which all three
seats already serve, so they now allow one then. Seeds 1 to 2,400 pass with that.
