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

## Two promises that cannot both hold

A node that reaches no quorum cannot know whether its inventory is current. If it refuses `partial=true`, a
cluster of three with two down never gives a partial answer. If it answers, then not every request sees the
latest declaration. The first fix refused. Since 518ddbb the node answers, with no figures, about the version
that it names, and the manual says so. The judge was changed to match, for such answers alone, and counts them.

## The last runs

All are of 5f6705a, with the judge unchanged. On one machine, five clusters ran side by side, once each:

| nodes | faults | requests | while a node was down | facts acknowledged | violations |
|---|---|---|---|---|---|
| 3 | kill, freeze, power loss, rolling restart; wiped, old, slow, hung and full disks; damaged files; agent and relay killed | 75,661 | 19,336 | 71,895 | 16 of P7 |
| 6, then 7 | kill, freeze, power loss, two down, quick restarts, a long-dead peer, join, drain | 50,882 | 42,134 | 47,057 | none |
| 6 | seven partitions, packet loss, clocks | 57,678 | 31,384 | 52,101 | none |
| 6 | slow, hung and full disks; a node gone for good | 27,358 | 17,282 | 25,210 | 8 of P7 |
| 6 | kills and a partition, around tokens and a backup | 12,789 | 2,878 | 11,247 | none |

The 24 violations are the finding that is not fixed. Each is a write that got 503 after 10 s while one disk was
hung or full, and each had a rival sent within 100 ms of it. A trial on 96f22a0 had 24 of the same kind. It
also showed a healthy node calling another replica's full disk its own, which 475099d rewords.

The last row adds two promises of the manual that the check does not judge, tested by a script beside it. 32 tokens were
made and revoked, with all nodes up, one dead, and one cut off. In 379 uses, no new token was refused, and no revoked one
got an answer. A backup went on across a node's death, and was restored into three nodes. The 1,066,754 readings
that were compared came back the same.

On virtual machines, six nodes had a host each, with the clients 40 ms away. One record of 7 minutes holds 124,908
requests, 33,902 of them while a node was down, and 118,586 acknowledged facts. Every promise was kept, and no request
was refused that should have been served. The longest wait was 5.4 s, and 9.8 s for a declaration beside the slow disk.
No disk was hung or full in this run.

`lacuna bench` was given too early a `--begin`, and exited. So the planned faults ran over 513 million stored readings
with only the check's own requests, about 290 a second. Five were then repeated under the storm and 60 more questions a
second: kill, freeze, a node cut off from its peers, and power loss on one host and on all.
