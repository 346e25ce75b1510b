# Clients that calm down

## The problem

Refused questions were all asked again, a waiting call probed every 40 ms, and an agent whose handshake was shed dialled again within 2 s.
So an overload fed itself. All figures here are single runs on a virtual machine with other work on the same cores.

## Decisions

**HTTP/1.1 stays.** HTTP/2 would put all of an asker's calls on one connection. This is the processor time of one reply over TLS, at both ends together
(commit "Compare HTTP/2 with HTTP/1.1 for replies of three sizes").

| reply | HTTP/1.1 | HTTP/2 | with frames of 1 MiB |
|---|---|---|---|
| 100 bytes, µs | 67 | 75 | 84 |
| 20 KiB, µs | 122 | 234 | 171 |
| 8 MiB, ms, three runs | 7.5 to 12.3 | 23.6 to 27.5 | 17.8 to 20.8 |

**No cap on calls in flight.** We wrote one of 128 for each node, and took it out unmeasured. The client cannot tell small questions from wide ones,
so the small would queue behind the wide. An asker therefore still needs a connection for each waiting call.

**A budget for retries,** earned by good replies and by time. A call that cannot pay waits, and does not fail, since a program that asks a thousand questions
at once must still get them answered. On a virtual clock, 1,000 refused calls make at most 1,300 requests. Its gain on real nodes was not measured by itself.

We made second copies of calls pay during an overload, and guessed that they would get the next token, as they look more often. They did not: small questions
waited 5 s at a frozen node. They now borrow (commit "Let a call leave a frozen node although refused ones have spent the budget").

**Probes every 80 ms,** after a first at 40. Backing off to a second would save more, but a frozen node must be left within 250 ms.

**A long pause only after a TLS alert.** A closed connection may be a dead node behind a proxy, which must be left at once. So a node sends an alert when it sheds,
and only that keeps all of a producer's calls away. Those calls now also share the producer's connection; its questions used to take turns among all nodes.

40,000 agents returned to three nodes of one core and 12,500 connections each, of which one was dead for 20 s. The later rows include [live readings first](live-first.md).

| nodes; agents | questions a second; length | live at the end | connections an agent |
|---|---|---|---|
| third version; the same | 120; 70 s | 22,188 | 18.2 |
| new; third version | 120; 70 s | 25,678 | 12.3 |
| new; pauses of 4 to 16 s | 120; 70 s | 30,632 | 6.2 |
| the same | 60; 60 s | 30,666 | 5.4 |
| new; 8 to 32 s, and no probes beside a waiting backlog | 60; 60 s | 32,540 | 5.0 |

The goal of 3 is missed. In the last run about 2 were shed handshakes. Most wide questions failed in every row, all of which came before admission by slots.
In the last, nodes also lost sight of each other at the second tick, and one was not ready for about 12 s in all. We did not find the cause.

## The limit on connections

A node at its limit closed its longest idle connection, and broke the request that was on its way: 49 of 11,079 with twice as many clients as places. It now waits for
replies to end their connections, and none of 28,432 broke in three runs. Waiting without end would let silent clients keep all others out, so the wait draws on two seconds of patience,
to which each newcomer gives 4 ms back.

## Probes in a crowd

At eight times the agents for each core, one node shed 64,000 handshakes in a minute and served 7,800. That is far more than the agents' pauses allow. An agent that stayed away still probed each node that it had left, every 30 s,
and after a cut link that is all of them. It now probes only after a write that met no crowd, and only the nodes that it prefers.

These are `lacuna bench agents --nodes 3 --machines 40000 --days 1 --cores 1 --rate 60 --ordinary 30s --duration 60s`, on a very busy host. Only in the first two rows did the nodes get their two cores.
The connections include those of the common start, which is a storm too. The handshakes are one node's, in the minute after the return.

| | the nodes' cores | connections after the first | served | shed | questions that failed |
|---|---|---|---|---|---|
| before | 1.95 | 5.6 | 9,400 | 66,000 | 305 |
| **fewer probes** | 1.95 | 4.2 | 16,400 | 42,000 | 243 |
| before | 1.6 | 5.0 | 7,800 | 45,700 | 478 |
| fewer probes | 1.2 | 4.9 | 11,600 | 29,600 | 1,952 |
| lost: shed the newest that waits, and let the others wait for a minute | 1.8 | 6.0 | 6,000 | 56,400 | 494 |
| that, with fewer probes | 1.3 | 4.6 | 7,200 | 40,300 | 2,317 |

**The goal of 3 is still missed.** Two nodes have 25,000 places, so 15,000 agents must dial again in every period. On a quiet host, before this change, it was 5.9 with 50 questions a second, 5.6 with next to none, and 6.1 if handshakes did not yield to them.
Questions took nearly half of a node there, and accepting, queueing and shaking hands a third.

The nodes lose sight of each other because a node calls itself alone once every heartbeat is 100 ms late, and beside a dead node it has only one. In the second row that happened 14 times, mostly for 0.1 to 0.6 s. It is not mended.
