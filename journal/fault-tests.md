# Checking the promises from the outside

## The problem

The simulation tests the replicas, and the slow twins test the arithmetic. Neither sees HTTP, the
inventory, the planner and the replicas fail together. `lacuna check` was written from the promises and
the manual alone, to see what a client sees.

## How an answer is judged

Comparing answers with the full truth only shows that bounds contain it, which infinite bounds do too.
Comparing them with the acknowledged facts fails whenever a write is in flight. So the producer sends
every fact until it has a verdict, and the judge, afterwards, knows which facts were saved. An answer must
then equal that of the acknowledged facts plus some subset of those in flight. There are seldom more than
two of them for a source, so trying every subset is cheap: over 99% of cells are matched exactly, and the
rest are bracketed. No other design was built.

Rivals make the truth depend on who wins. The producer therefore forks a source, sends one fact from each
future, and goes on with the winner.

Expiry must change no hole, so an answer at the horizon is judged like any other, by all the facts that were ever
saved. A run cannot wait for midnight, and moves the horizon by restarting the nodes with a shorter retention. A
`Producer` is judged the same way too: the record holds the facts that the manual says it makes, and a flush is their
acknowledgement.

## Judging by what the machines did

The judge first knew only what a producer had numbered. So an agent that was stopped, and then called that time a pause,
passed: its facts agreed with each other. Now the agent's machine counts as running for as long as its log goes on, and every slot
needs a reading or a hole. The first release's agent fails that at once. A restored archive and a machine that begins terms
are also held to the truth, and not to one exact state, because their holes may rightly be wider than the facts require.

Levels are worked out instant by instant, as `over=last` on each slot's window, with none of the archive's code. Their bounds may be
tighter than the definition gives, so there is no exact figure to match. The definition is the outer limit. The inner one
is the true history and three that the facts allow: absent readings at the lower limit with empty tails, and at each limit with
full tails. Without those, a bound that was too tight would pass unless the random truth came near it. The archive and the
judge were written apart, and disagreed on one point: the archive rightly refuses a range whose first slot lies across the horizon.

## What it found

| what broke | under which fault | why nothing else had seen it |
|---|---|---|
| A retirement that lost a race on one stream left its End fact on the machine's other stream. That stream was then refused for ever, although the machine was not retired. Fixed in f4f790d. | none | It needs two streams, a race, and more writes after the 409. The judge saw a `conflict` with no saved cause. |
| Two rivals, sent through the two survivors, both got 503 until the third replica returned. Fixed in c4c9965. | one node dead | Nothing is lost or wrong, and all converges after healing. Only a check of availability during the fault shows it. |
| A partial answer was planned on an old inventory, and left a new machine's group out without naming it. Fixed in dcd98f4, but see below. | a node frozen, or cut off | Replicas correct an old plan, and here none was reached. |
| One bad block on each replica, in different days, stopped a shard although together they held everything. Fixed in c4c9965. | flipped bits on three nodes in turn | It was an accident: the script took a node for repaired once it was ready, but damage lies hidden until it is read, and a peer's rebuild is what reads it. |
| About 7% of the queries at healthy nodes waited for as long as another node's disk hung. Fixed in 3b1aeb0. | `fsfreeze` while machines were being declared | The node still sent heartbeats, and a barrier alone needs no disk. Taking a newer inventory does. |
| A healthy node refused declarations for 10 s, well after packet loss at it had ended. Peer sockets now have `TCP_USER_TIMEOUT`. | 30% loss at one node, then another cut off | Heartbeats were fine. The likely cause, not proved, is another lane's connection sitting in TCP's back-off. Seen once. |
| A write beyond an open retirement got 503 after 2.5 s, before the election was over. Fixed in 4fa083c. | the inventory's leader fails | It happened once in about 100,000 requests, in two runs. |
| Rivals got 503 while the third replica sent heartbeats but could not write. Fixed in c633978. | one disk full or hung | In the first runs the disk was full for 8 s, and a write waits for 10. |
| A broken limit healed when the reading that broke it expired, so holes were again bounded by a limit known to be false. Fixed in 308aea4. | none; the horizon moved | The judge remembers every fact, and the store looked only at the days that it kept. |
| A node said that it was ready, and for 9 s refused its queries. Its barrier waited for its own fsyncs of new declarations. Fixed in 45c6664. | a disk of 20 operations a second | Earlier runs of this fault had no storm beside it, and the local imitation stalled for too short a time. |
| The same node answered a revoked token, once in 2,250 uses. It checked the token before the barrier brought the revocation. Fixed in 45c6664. | the same | Tokens had been tried only beside dead and cut-off nodes. |
| That fix made healthy nodes refuse 8 requests in 105,000. A node counted its own reply before it had saved the newest revision, and then waited for the slow node. Fixed in 748e7f8. | one disk slow or hung | It was eight minutes old. The fix's own tests looked only at the slow node. |

No run showed a lost, repeated or invented reading. The broken limit was the only wrong figure.

## Mistakes in the test itself

- A node's folder was restored with `cp` and not synced. The next power loss left its files damaged, and the
  node rightly refused to start.
- The judge let a placement of shards count from when the one before it was first seen. A node that joined
  late thus counted as a dead member for the whole run, and excused declarations that had no excuse.
- The agent under check publishes the same metrics as the simulator. `lacuna bench`, which supplied the load,
  therefore found 10,001 sources for 10,000, and called its archive-wide answers wrong. The load now comes from
  a build whose simulated metrics have other names.
- `lacuna bench` was once given too early a `--begin`, and exited, so the faults ran without load. Now storms
  overlap, and the nodes' own counters are read every few seconds to show that each fault had one.
- A script started a node before the killed process had let go of its port. The node stayed down on an empty disk,
  the next step gave another an old one, and the shards of both rightly stopped.
- The judge demanded a value that an agent's collector had printed half a second before a kill. The agent had not
  numbered it, so it was no reading. The first correction excused the last value before any kill, and a review found
  that too wide. Now the value must be from the last 1.25 s, and no gap may cover it.
- The simulator's large sites were declared first, so the check's own went to the emptier shards and
  reached only 36 of 48. The verdict prints that number, and the check now starts first.
- The judge took the version in a declaration's reply for the one that made the change. See [the last runs](#the-last-runs).

## Two promises that cannot both hold

A node that reaches no quorum cannot know whether its inventory is current. If it refuses `partial=true`, a
cluster of three with two down never gives a partial answer. If it answers, then not every request sees the
latest declaration. The first fix refused. Since 518ddbb the node answers, with no figures, about the version
that it names, and the manual says so. The judge was changed to match, for such answers alone, and counts them.

## The last runs

Every run since retention, imports and the `Producer` joined the check. On virtual machines, each node had a host of two
cores (AMD EPYC), and the archive held a billion readings of 10,000 machines. The nodes' counters showed the load in every
fault: 100 questions a second beside the check's own, and about 30,000 readings a second of backlog while a quorum was up.

| commit | where | faults | requests | violations |
|---|---|---|---|---|
| before b14b555 | one machine | a minute of restarts and expiry; then a rehearsal of the faults on processes and disks, whose load did not start | not kept | none |
| b14b555 | one machine | the same, under load | not kept | 139 for the broken limit, and 2,928 after the script had cost two disks |
| 4da4605 | one machine | network, power loss | 125,213 | 74 for the broken limit |
| 6651318 | one machine | processes and disks | 117,041 | 26 for the agent's value that was no reading |
| 6651318 | virtual machines | all | 407,967 | 85 of P7 at the slow disk's node; a revoked token answered |
| fe9c9b3 | one machine | the leader | 75,337 | none, but it reached only 39 of 72 shards |
| d83176e | one machine | slow disks | 33,969 | 87 of P7 and a revoked token, as on the virtual machines |
| 45c6664 | one machine | the leader, slow disks | 105,129 | 8 of P7 at healthy nodes |
| 748e7f8 | one machine | the same | 103,435 | none |
| c21343d | virtual machines | network, freeze, slow disk, power loss, a host replaced | 185,330 | none |
| c21343d | virtual machines | processes, disks, clocks, join, drain, a node gone for good | 250,445 | 12 of P3, which were the judge's mistake |

The last two ran side by side, once each, and reached all 72 shards. They hold 444,058 acknowledged facts, 13,600 flushes of
a `Producer`, 54,340 imported rows and three moves of the horizon. No request was refused that should have been served. The longest
wait was 4.8 s, beside the slow disk. `lacuna bench` compared 177,445 of its own answers with the truth, and found none wrong. A
script made and revoked tokens throughout: in 10,632 uses, no new one was turned down as unknown, and no revoked one got an answer.

The 12 violations are in seven answers, within one second. A retirement was sent just as two dead replicas returned, and the inventory's
leader lost its lead for 1.7 s. The reply named version 1082, but answers about 1081 already showed the machine as retired, and the judge
called their tails too short. Answers about 1080 still had the tail, and no declaration in the record was told 1081. So the retirement was
committed as 1081, and the asked node sent it again. We inferred that from the record and the code, and did not reproduce it. The leader's log
was not kept, so a second reader could confirm the repeat but not the lost lead. The manual promises only that later requests see the version in the reply. Since c1dae00 the judge lets a change show in an earlier version, if
no declaration was told that version and nobody saw it before the request was sent. Both records were judged again, not made again, and have no violation.
That is a little wider than this case needs: in the disputed window it gave 11 of 130 declarations one version of slack.

Three things that break no promise are left as they are:

- After a power loss on all nodes, they took 9 to 12 s to be ready in the first run on virtual machines.
- The node whose disk was hung and then full logged 17,593 warnings about facts that it dropped without having acknowledged them.
- The leader lost its lead, above, just after it gave a vote back to a node that was still starting.

Backups were last tried under faults on 5f6705a: one went on across a node's death, and its 1,066,754 compared readings came back the same.
