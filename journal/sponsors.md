# A shard with two sound replicas comes back by itself

## The problem

Three sequences stopped a shard although two replicas ran on sound disks. Each was reproduced with real processes.

| sequence | what happened |
|---|---|
| C is away for 36 s, B dies, C returns | In a cluster of five, 18 of 60 sites stayed refused. No command ended it. |
| C dies, and A is restarted cleanly 5 s later | Everything got 503 until C returned. |
| C's disk is full for 40 s, and A is restarted | A waited for ever, "catching up with its peers". |

[dead-peer.md](dead-peer.md) proves that the first cannot be solved by the shard alone. If C returns through A, then B,
which may only be cut off, still believes that it holds everything, and would tell A so once that is on an old disk.
So the question is always the same: how does B's word stop counting?

## The inventory as witness

| option | verdict |
|---|---|
| give B's seat a new generation | Reasoned only. B would drop its unconfirmed facts while their one other copy is on A, so a fence-out would cost data again. |
| a fourth node as the witness | Reasoned only. Its disk and A's could both be lost within the promises, as they need share no shard. |
| always read the inventory before a start from one peer | Safe in any cluster, since a Raft voter's recovery hears every other. But three nodes gain nothing, and their restarts would need a leader. |
| read it only in clusters of four or more | Unsafe as it stands: an old A and a cut-off B can both believe that the cluster still has three nodes. |
| let the ticket of the fence-out say whether it is witnessed | Chosen: rule 26. Both survivors exclude under one ticket, so they agree, whatever they know of the cluster's size. No stored record changed. |

The inventory records a *pardon*: this exclusion of C is over, and A is its sponsor. A then excludes B in place of C, and
C's start is an ordinary one from one peer. Details that matter:

- A acts on the reply to its request, which comes once the pardon is spread. Seeing it in a placement is not enough.
- A must not void B's votes until C has copied (`without/27-keeping-the-survivors-votes`, 9 steps). So there are now
  exclusions that are not *firm*.
- A second exclusion of a replica that never served in between needs a higher ticket than the pardoned one. A higher
  incarnation would make its disk look old, so the round is raised.

The price is that a start from one peer, in a cluster of four or more, needs a barrier of the inventory. That takes two
caught-up holders of any one shard, or a leader. It is lacking only when more nodes are down than the one dead peer.

## Settling before a stop

A node that is told to stop can have the absent peer excluded at once. Alone, that trades one outage for another. If the
peer was only paused and the stopped node stays away, three nodes used to serve, and would now be stuck.

| option | verdict |
|---|---|
| exclude only a peer that refuses connections | Reasoned only. No harm, but a machine without power refuses nothing. |
| the stopping node drops its exclusion, so the other may sponsor | Reasoned only. If both survivors then stop, neither can start. |
| it raises the outcast's ticket, and so does the other if it stops without having sponsored | Chosen: rule 28. Equal tickets on both disks prove that no sponsoring came in between. |

Only an exclusion that the stop itself caused is resigned. After a resignation, a crash of the other survivor waits for the
outcast or the operator, as it did before. Resigning older exclusions would have taken that restart away.

The inventory has the same problem, since a restarting voter must hear from all others. A stopping voter
therefore stays until the silent one is dropped and, if its majority depends on that, replaced. At first only a voter that made the
majority stayed, and with five voters the second of two restarts then left the inventory without a leader. With three nodes there is no resignation for
that: if the stopped node stays away, declarations wait for it although the paused one is back. That was so after 10 s
of silence anyway.

## A full disk

A start needs each peer to record its fence, which a full disk cannot. Keeping the fence in memory was rejected unbuilt: it
makes the full node's next restart a second old disk. So a disk that takes nothing for 30 s counts as absent. Disks that
fill together fence nobody out, since consent must be logged. Disks that fill in turn leave two replicas that still answer.

## What went wrong on the way

I took "the peer's votes are void from its present ticket on" as the sign of a firm exclusion. A scripted story failed on
one of its 20 seeds. A resigned node restarted with `--trust-disk`, and a late message from the outcast, which had served
in between, voided that one's earlier votes. The exclusion looked firm, and an old disk started from it. The model had
missed this, because its replicas heard nothing before they had examined their disks, and so had 3,000 seeds. Word of a
later life now ends an exclusion (`without/27-ending-at-a-later-life`).

With real processes, a stop sometimes waited its full 15 s. A survivor still held its consent about an outcast that had
returned, and could take it back only with the answer of the third, which had just died. So it never consented about that one.
The first version has this too. Simply switching the consent fails in the model: with a wipe, or an old disk, a sound disk
is discarded within 16 steps. Consent now names a life, and lapses when the outcast begins another. The model takes consent
as one step, so only the seeds check that.

The first model cases took the fence-out step by step, and one counterexample needed 64 million states. They now begin
with the exclusion made, and the same one takes 9 million.

## The 503 in rolling restarts

A heartbeat rests for up to 1.5 s, and only then finds that the peer's process has ended. It closed every connection to the
peer, also those already dialed to its next process. It now closes only those of the process that ended, and dials again
before it calls the link down. 800 restarts did not show the race on this machine; a test that holds a call open does every time.

## Growing and shrinking on starved cores

`TestGrowAndShrinkUnderLoadWithCrashes` had failed once, and its output was lost. It was run niced on a machine with a load of
40 to 140. With one to three copies on two cores, 14 runs of 14 passed, and with two copies on one core, 5 of 6. Four copies of
the earlier program on one core all failed. In every failure a declaration got 503: Raft's leader lost its lease of 400 ms
again and again. None gave a wrong answer. The library cannot change a lease while it runs, and a longer one would slow every
failover, so it stays. One of those runs also showed the 503 from an old connection.

## What the model covers

`go -C protocolmodel run . -run '^holds/(pardon|resignation)' -bits 29`. Each case begins with the exclusion made, and has prompt
copies. These finished, and hold:

| facts | besides one pardon, or one resignation | checked | million states |
|---|---|---|---|
| one | an old disk | safety | 25; 76 |
| one | a wipe | safety | 5.0; 16 |
| one | two wipes | safety | 47; 136 |
| one | a restart | safety | 12; 35 |
| two rivals | a withdrawal | safety | 31; 100 |
| one | nothing, or a wipe; all return | safety, progress | 0.2, 6.1; 0.7, 19 |
| two rivals | a survivor dies for good | safety, progress | 0.1; 0.1 |

The others were not run to their end then; one has since [failed](promises-checked.md#checked-again-at-5a1dacd). A move beside a sponsor, and a pardon that is not yet spread, are left to the seeds. At first
no seed in 600 noticed a start that ignored the pardons. A fifth of the storms now aim at a sponsor, and 2 of 300 do.

## A second reading

The rules were read again for safety, and each doubt was written as a script.

**A survivor could outrun its sponsor.** An ordinary fence-out takes the higher of two records of the absent replica's
ticket. A sponsor has only its own. If B restarts twice while A's disk is full, only the outcast C records that, and B's ticket
ends above A's fence. B, vouched for with `--trust-disk`, then saved a reading with C, and a wiped C started from A without it.
The script failed on its first seed. The model cannot find this, since it vouches only for a replica that was serving.

| option | verdict |
|---|---|
| the outcast raises the fence by its own record | Reasoned only. A wiped outcast has forgotten what it told B. |
| the sponsor's fence leaps | Reasoned only. B's sound disk would look old, and be discarded. |
| B counts as fenced out once it takes such a ticket | Chosen. B sees both records when it chooses, and the flag for this was already stored. |

**A barrier of the inventory could miss a pardon.** A change was spread to two holders of every shard as the seats are now. A
former holder and one other, cut off just as the seat moved, still took themselves for two holders, and their barrier passed.
Declarations had the same hole from the first version on. Spreading now takes three of those four nodes, so one node that is down
still delays nothing. Naming the moved seat would ask a little less, and needs a new stored field.

**A sound disk can look old, and this is left.** A start from one peer takes its ticket without the third's record, which may be
higher from starts of a lost disk. When the third returns, the replica rebuilds again. A script shows this with a sponsor, and with rule 20
alone. It loses nothing unless another disk goes in those moments. A leap would break the fence-out's bound. Ignoring the third's
answer beside a peer that suffices would only narrow the window.

**The two new waits of three nodes stay.** After a stop of all in turn, the first version served from the first and the last
only with `--trust-disk` on both. Letting the last be a sponsor is unsafe: a backup of its stopped disk agrees with the second's.
Not excluding a peer that stopped cleanly would end the wait, and bring back the one that hurts more, a restart beside a node that is
away for repair. An empty disk for the second ends it without loss. Likewise a stopping voter could leave the group to the one that stays,
but then one wipe would take the whole group. With real processes, the first version took declarations after a peer's pause of 3 s and a
stop, and this one does not until the stopped node is back. Not hurrying there would have them wait instead after a restart beside a machine
without power. A stopped node is likelier to return than a silent one.

**Walks** were added for what the storms seldom reach. Their first form drew up to 90 faults at random, and none of 500 noticed a start that
ignored the pardons. Taking turns at being absent, 3 of 300 do. None of 300 notices a pardoned exclusion that lets a new holder pass over the
former one, so that has a script. The padded log was tested with every choice of an unsynced group's sectors, and needed no change.
