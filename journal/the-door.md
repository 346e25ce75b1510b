# Refusing at the door

## The problem

At ten times its capacity in small questions, a cluster answered an eighth of it. A refused question had been parsed, accounted and queued, and the gate
passed over its whole queue several times for each. The queue stood, so at 1.6 times no answer was prompt. Rules and polls failed as often as the dashboards
that came with their token. This entry replaces most of [slots ahead of the plan](admission.md). [The manual](../docs/internals/scheduling.md#overload) has the rules.

## One rule for shares

**Nobody holds more than a multiple of what it leaves free.** The account of memory already worked so. Applied to lanes, askers and users, and to both slots and places,
it replaced the spare slots beside a large user and beside a large asker, the slots kept for brief questions, "whoever has most loses the oldest", newest first in a flood,
the flood of new tries, the volley, the wide flood that gave way to its own small questions, and the backups' exemption from that. Priority is only a weight in it, so no lane can starve.
Each step at the gate takes constant time.

A flood's queue is as long as its slots are many. That needs no cost of a question and no target for the wait.

A rule is told from a panel by what it asks: one instant or one bucket. That is read from the address, and only while some question waits.

The gate's weights at first did nothing for rules. The pool let modest users pass a user with many jobs, for ever, so the rules' jobs sat on their slots while 2,000 dashboards passed:
in the model, 90 rules were answered and 3,311 refused. That passing is now for heavy jobs only, and ends after half a second.

A full queue was at first told by its length. That was borderline, so in 13 of 30 runs of the model the dashboards were blamed before a greedy user of rules, who then kept its weight. A refusal now tells it, and none of 60 runs failed.

## Method

Three nodes shared **one core**, with 4,000 machines for eight days, and all questions went to one of them. Small level questions of 2,000 users came in an open loop for 6 s from three other cores, through Go's HTTP transport
without a limit on connections. Figures are of the second half. Answers were counted and not checked. Live writes went on beside them.

The host had a load of 50 to 190 on 32 cores, and the same closed loop gave 1,100 to 2,100 answers a second from one minute to the next. So loads are multiples of 1,300 a second, and **only large differences count**.
"Before" is faa65462, whose closed loop gave 1,000 to 1,340. "After" also has other work on the cost of a question, and gave 1,350 to 1,900. Each figure is one run.

| answers a second (share of them within 250 ms) | before | after |
|---|---|---|
| 2 times | 878 (100%) | 1,222 (100%); 1,315 (100%) |
| 5 times | 172 (49%) | 1,043 (100%); 1,120 (100%); **494 (0%), and a write failed** |
| normal again after that, s | over 6 | 1; 5; over 6 |
| 3 times, beside rules of the same token at half | 460; 3,800 of 3,892 rules fail | 1,532; none of 3,890 fails, p99 183 ms |
| one user at 3 times, beside others at half | none of theirs fails, p99 384 ms | none fails, p99 111 ms |
| TLS, 2 times | 953 (5%) | 1,193 (100%); 949 (100%) |
| TLS, 3 and 4 times | 684 (5%) at 3 | 611 (1%); 870 (0%); normal after 1 and 2 s |
| 2 times, retried at once for 10 s | not run | 647 (65%); not normal within 6 s |
| 10 times | not measured | 590 to 960 (0%), with the generator up to 3 s late; not normal within 6 s |

In the run that collapsed, the node was too slow to make 6,000 refusals a second, and so never counted as swamped. A flood's new connections now count too. Three more runs at 5 times then gave
716 (88%), 842 (99%) and 1,328 (100%), beside closed loops of 1,470, 1,600 and 2,030. No write failed, their p99 was 1.5, 0.7 and 0.2 s, and waits were normal after 3, 1 and 1 s. The first had tipped, with 15,600 dials, and came back.

`lacuna bench overload` at 5 times, with all three nodes on that core, missed its goals before and after alike (run before the last four mends): 1% of the small questions were prompt, and recovery took 8 to 11 s. Each node then believes that it has the core to itself.

## The roofline

A refusal through `net/http` took 75 to 100 µs here, of which the kernel's read and write are about 30. Turning a connection away unread took 48. A small answer took 550 to 900.
If a refusal costs a share r of an answer, a load of k times leaves (1 − kr) / (1 − r) of the capacity.

| | r | 5 times | 10 times |
|---|---|---|---|
| `net/http` | 0.11 | 50% | nothing |
| the kernel alone | 0.035 | 85% | 67% |

**So a node that replies to every small question cannot answer 90% at ten times,** and cheaper questions make that worse. It can only leave questions unread. They then wait in the client, whose transport
gives each free connection to its oldest request, so all answers are late, and stay so until that queue has drained. Producers wait in the kernel's queue too.
We chose prompt answers, live writes and recovery: the node replies for as long as it can, and the porch only bounds the damage beyond that.

## What was tried

| option | result | kept |
|---|---|---|
| 4,096 places for each core | The first second of a flood opens thousands of connections. At 3,000 a second: 2,516 dials, and 915 answers | no |
| 2,048 | At 4,800 a second, the rules' p99 was 1.9 s, and the writes' 1.6 | no |
| 1,024 | At 3,000: 724 dials, and 1,033 answers. The price is that one user's burst of over 512 for each core loses its excess | yes |
| A constant reply, and reading only the parameters that tell a rule | The handler's share did not fall clearly: 29% to 27% | yes |
| Slow accepting, 50 a second, TLS, at 9,000 | 958 answers, none prompt; the writes' p99 6.1 s, against 811 and 3.1 s with the porch | no |
| The porch in the accepting goroutine | That gets a tenth of a busy core, so the kernel's queue stood, and no answer was prompt | no: a goroutine for each |
| A pause of 4 ms in each asker's handshake, as before | With the scheduler's delays, about 60 a second came in. 757 answers (68%), against 1,469 (93%) without, but the host was a third faster then | no: 150 a second, for the flood's addresses only |
| The porch refusing at once | Clients that dial again at once made 517,000 connections | no: after 80 ms |
| A pause of 500 ms while the porch is full, which is slow accepting too | 840 to 860 answers, against 935 to 960. With TLS at 3 times, recovery took over 6 s in place of 1. It is in 23c11d1a | no |
| Swamped from 3,000 or 4,000 refusals a second | The porch then sustains itself at 5 times, where plain refusals keep all answers prompt | no: 6,000 |
| HTTP/2, offered by ALPN and otherwise untuned | 776 answers (39%) at 2 times, and 147 at 4 times, where the client opened 44,000 connections all the same | no |

We guessed that a refusal at the top of the handler would cost 30 µs, that the porch would make TLS prompt, and that holding refusals would be free. Each held refusal is one more connection.

## Faults at peak

A small storm, with 4,000 machines on three nodes of one core and 250 level questions a second for 50 s, refused nothing through a kill, a cold start and a freeze. The p99 was 18 ms for small questions, and 29 to 44 for wide ones.
That is one run, of which 300 answers were checked. The slowest small ones came at two times: in the two seconds after the kill (p95 40 ms, against 7 to 10), and at the freeze, for 146 ms, which is about the heartbeat's patience. The cold start did not show.
We did not find out what the first waits for. The survivors have then to make running totals for the dead node's shards, which would fit.

Six nodes on four cores, with 2,000 machines, lost a zone under 400 questions a second of the standing mix. None failed, the rules' p99 was 12 ms, and the longest stall 44. That is one run of 45 s, with 2,000 answers checked.

Conflicting writes through two nodes took 0.01 s on a sound cluster, and **3.3 s** just after the third was frozen. Further pairs took up to 1.9 s straight after that, and other writes 0.02 s throughout. Each pair got one 200 and one 422.
The first wait is the 3 s of silence that [rule 18](../docs/internals/replication.md) asks for, so a node that is killed meanwhile fails such a write. Nothing was changed.

## Refusing below the HTTP server

The runs above answered half to two thirds of the capacity at 5 times. We measured the parts again, with `perf` on the nodes' core, while one node made 7,800 refusals a second.

| on a kept connection, without TLS | µs |
|---|---|
| the kernel's read and write, with loopback's delivery to the client | 15 |
| parsing 5; the gate and the memory of refusals 4; the ledger, the asker's name and the rest 7 | 16 |
| **a refusal by the connection's line** | **31** |
| one through `net/http`, as measured above | 75 to 100 |

A *line* is a connection above TLS. Once the handler has refused one of its questions, it looks at what arrives between two requests. If that is exactly one request with the same token, method and path,
it asks the gate, and writes a constant reply. So the checks of access are not repeated, and no goroutine, timer or context is made. All else goes to the server untouched.

The roofline, as shares of the capacity at 5 and 10 times, by the formula above:

| the client | its least cost, µs | answers of 0.57 ms | of 1.7 ms |
|---|---|---|---|
| keeps its connections: the kernel alone | 15 | 89%; 76% | 96%; 92% |
| the same, as built | 31 | 77%; 48% | 93%; 83% |
| dials for each try, and is turned away unread | 48 | 63%; 17% | 88%; 74% |
| dials for each try, and gets a 429 through TLS | about 300, an estimate | nothing | 14%; nothing |
| retries at once for 10 s | none, if it is left unread | all, and late | all, and late |

**So 90% with prompt answers needs an answer that costs 45 refusals at 5 times, and 90 at 10 times.** The cheapest questions cannot meet it in any design that replies.
A client that retries at once keeps 40 s of work in flight at 5 times. A node cannot tell a first try from a later one without paying for its connection, so those answers are late.

The rig was that above, with stages of 5 s, Go's transport without a limit on connections, and live writes and rules from a process of their own. The questions were grouped by rack, at 1.2 to 2 ms each, since the generator could not offer 10 times the cheaper ones.
The capacity is that of a closed loop just before each run. The host had a load of 130 to 250, and that loop varied by a third, which is how shares came to over 100%. Old and new ran in turn. Answers were counted and not checked.

| share of the capacity that is answered (of those, within 250 ms) | before | after |
|---|---|---|
| 5 times, TLS | 51% (5%); 75% (98%); 93% (85%) | 87% (97%); 82% (94%); 120% (100%) |
| 5 times, no TLS | 79% (100%) | 93% (100%) |
| 10 times, no TLS | 42% (0%); not normal within 5 s | 107% (91%); normal at once. An earlier build gave 80% (90%) |
| 10 times, TLS | 60% (0%); not normal within 5 s | 59% (0%); 71% (0%); normal after 2 and 1 s |
| 5 times, TLS, a connection for each try, retried without end | not run | 99% (0%) of a capacity that includes handshakes, on an earlier build; not normal within 5 s |
| the same on kept connections | not run | 42% (0%), with the generator 2 s late; not normal within 5 s |

No peer was lost and no live write failed in these. The slowest write took 0.6 s with TLS, and 2.4 s without it at 10 times. Up to 2 of 98 rules failed, before and after.

`lacuna bench overload` ran once with stages of 3 s at 2 and 5 times, with 2,000 machines, and with three nodes and the askers all on the same four cores. It lost no peer, no write failed, and 5,673 answers were checked.
It answered 86% and 113% of its capacity, none promptly, and did not recover from 5 times in 6 s. It sent its questions up to 6.4 s late, so its waits say little. With one core for the askers it did not finish.

| change | what it did by itself, in one run each |
|---|---|
| The line, with the budget raised from 6,000 refusals to 20,000, and no connection closed for being refused | Answers of 0.57 ms, 5 times, no TLS: from 49% (13% prompt, 7,700 dials a second) to 71% (all prompt, no dials). A shorter run under a profiler gave 18% |
| A flood at the first review, if handshakes wait for half the places | With TLS the first refusal came within 0.5 s in place of 1 to 1.5, and the dials ended a second sooner |
| 500 handshakes a second for a flood, in place of 150 | TLS at 10 times: from 48% to 57%. A client that keeps its connections stops dialling only once it has enough |
| A budget of its own for connections | TLS at 10 times: from 57% to 71%. Dials had overdrawn the common budget, which held refusals back, which caused more dials |
| Pacing every asker's handshakes while questions wait | 33% against 47%, and no recovery. Not kept |

**Not reading, or not accepting, is no cure.** Go's transport, which Grafana uses, dials for each request that finds no idle connection, so a question that is left unread becomes a dial.
A socket filter could drop a flood's SYNs for nothing, but it knows only the address. Producers behind the same balancer, or on the same host, would be kept out with it. It was not built.

We took several collapses for the node's that were the generator's: above about 6,000 dials a second it filled its three cores, and live writes that shared its process failed with it. In a process of their own, none failed.

## An agent's write

`lacuna sim agents` wrote through TLS to nodes that shared four cores with it, with their data in memory. The figures are the nodes' processor time in the writes' quarter of one period, less that of as many idle seconds. Each is one run.

| | idle, cores | ms a write | median wait, ms |
|---|---|---|---|
| 3 nodes, 9,000 agents | 0.13 | 0.44 | not comparable: it includes their start |
| 12 nodes, 6,000 agents | 0.55 | 1.4 | 43 |
| the same, with [the beat](quiet-day.md) from 25 writes a second in place of 100 | 0.48 | 1.2 | 55 |

The last gain is little more than the difference between the idle nodes, and costs 12 ms, so it was not kept. **The goals of 0.25 ms on 3 nodes and 0.5 on 24 are missed.**
On three nodes the profile is flat: HTTP with its handler takes 29% of a period, Go's scheduler 21%, the replicas 19% and the inventory's Raft 11%.

A write that shares nothing is eight packets between nodes, and 24 nodes have 552 directed links. At 5,300 writes a second a link has 1.5 messages in a beat, of three or four steps that follow each other, so few can share a packet.
At 15 µs a packet the kernel alone takes 0.12 ms. The 1.4 ms that we measured would be 0.17 for each, if all of it went with the packets: we infer that waking a node for each is most of that. Fewer links would help, as cells give, and so would agents that write to a replica of their own shard. Neither was tried here, and the mass return was not measured again.

## What is left

- With TLS at 10 times, a client without a limit on its connections keeps dialling, and its answers are late.
- With TLS, a rule on a new connection from a flood's address is turned away with the dashboards.
- A client that retries at once, without a limit on its connections, keeps a node busy for as long as its patience lasts.
- The scheduler, the listener and the door have about 2,270 lines, where the first two had 1,580. Lines added about 200 more.
- The model of the storm's wide questions ran only by a flag, took minutes, and assumed costs that no longer hold. It is deleted.
