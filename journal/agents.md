# 40,000 agents, each on its own connection

## The problem

Our benchmarks put a site's machines into one request. Real machines each run an agent, and 10,000 of those stopped the
first release on an ordinary day: nine in ten had a reading unsaved after 45 s, on nodes that were nearly idle. Three
causes fed each other.

- Accepts were paced at 100 a second a core ([scaling](scaling.md#300-real-hosts)), so the kernel's queue outlasted its clients.
- A call that took 40 ms probed on a second connection, and hedged 100 ms later. The handshake counted towards that.
- Calls took turns among six nodes, so each connection had idled out when its turn came again.

The test that now guards this, with 200 agents, counts 1,400 to 1,512 connections on that code, and allows 300.

All figures below are one run each, on six virtual machines of four cores with TLS, and six more of eight cores for the
agents, which are 40 ms away. Packets go through tunnels on the nodes' own cores, which adds about half to a node's processor time,
and the slowest machine needs a quarter more than the quickest. A storm has 100 questions a second and `lacuna check` beside it.

## The floor

In a storm an agent needs a handshake and two writes. Profiles gave about 0.5 ms for the first and about 1 ms for a write over
its three replicas; with the tunnels, about 4 ms an agent, or 160 core-seconds. The questions leave five nodes about 9 cores.
So the floor here is near 18 s unless writes get cheaper or questions give way, and every wasted handshake shows.

## The client: one connection

**HTTP/2** would put probes and both lanes on one connection, and change little else. Not built: it takes 35 KB a connection
against 24, a relay's megabyte of backlog would stand in front of its live readings and probes on a thin link, and
released agents would gain nothing. **Progress replies** (`102 Processing`) need no second connection either, but proxies
mishandle them, so at first we did without.

We kept HTTP/1.1, and stopped probing where time alone can judge. A small live write is cheap to repeat and is never held, so it is
hedged after 150 ms plus twice the usual. That also finds a slow node, which a probe does not. Only calls that may rightly be
slow still probe, and late.

Sticking to one node is wrong for a loader with 32 writes in flight, and a flag would be forgotten. So the client counts its own calls, and
a busy one behaves as before. There cannot be 40,000 busy ones.

Each client ranks the nodes at random. That spreads agents evenly with no word from the nodes, spreads a lost node's agents over all
others, and gives each a place to return to. One surprise: after a cut every node is suspect, and an agent settled wherever its next
retry happened to fall. Five in six then moved home within a minute, with a second handshake. All nodes of a call now share one jitter, so
that home is asked first in every round.

## The node: who gets a handshake

A port of their own would keep questions apart, but every asker would have to be told of it. A share for each address does nothing
against 40,000 addresses. What is known before the costly part is the ClientHello, and the released agent happens to name no
application protocol in it, while browsers, curl and Grafana do. So there are two queues. The price: the released command-line
tools wait with the producers.

A turn covers only the key exchange and the signature, so a client that stalls holds none. Turns go newest first.

| step | a node lost | backlog: median, last | connections an agent, start and storm together | questions that failed |
|---|---|---|---|---|
| the client above; two queues, shed after 2 s (69fdda8) | no | 28, 58 s | 11 to 14 | 73 of 18,808 |
| queued producers are told to wait, come in as writes are saved, and return home first; [joined writes](joined-writes.md) (e339ee8, 58809f4) | no | 11, 23 s | 2.0 | 0 |
| the same, with a wider window for small writes | frozen | 13, 34 s | 3.3 | 0 |
| no quick hedge after arriving in a crowd (be9048b) | frozen | 11, 25 s | 2.2 | 0 |
| gathering grows with the load (part of 72531e9) | frozen | 7, 20 s | 2.2 | 0 |

The full runs below also shed a queued producer after 14 s, since the slowest node
had finished seven seconds after nine agents in ten. The second row has four changes, and we did not measure them apart.

**Shedding was our first answer, and it lost.** We took a shed connection to be nearly free. A node shed 61,000 for the 25,000 that it served,
each a dozen packets and a ClientHello. Those that got in then waited five seconds for the backlog's gate, got 429, and
probed on further connections until one node had no descriptors left. The handshake is the cheapest place to wait, but a client cannot tell
that wait from a frozen node. So the node sends it a warning alert now and then, which TLS clients skip, and only if the client has asked for that.
A middlebox that dislikes the alert costs a redial, and only in a crowd.

**The hedge was a stampede of its own.** With a node lost, live writes took 380 ms at the median, so 25,000 agents that were already connected
dialled a second node. An agent that has just had to queue knows that there is a crowd, and now waits 3.5 s. The price is a longer stall
if its node freezes in those 30 s.

**And again, half a minute later.** In one of the first three full runs (72531e9), the second tick after the storm met five saturated nodes.
Writes passed 230 ms, the agents dialled about 70,000 times, and live writes took up to 14 s. No timer can tell that from a freeze in under
500 ms, so we built the progress reply after all: one `102 Processing` after 70 ms, and only where the handshake has shown our own client, which rules out a proxy
that ends TLS. The price is that an agent stays with a node that says so promptly and then takes up to 3.5 s. The same commit (f6c97bb) lets a lane run 256 writes a core instead of 64, which at
250 ms each had been fewer than were arriving.

| those three runs, at 72531e9 | 1 | 2 | 3 |
|---|---|---|---|
| backlog: p99, last, s | 17.8, 18.9 | 18.8, 19.3 | 17.9, 28.3 |
| live writes after the storm, p99, s | 0.53 | 13.1 | 0.52 |
| connections an agent | 2.4 | 4.3 | 2.3 |

No question failed in them. `lacuna check` called P7 broken 63 to 149 times, every one at the instant when our `--settle 30s`, a quarter of the default, cut off its
final read-back. So those runs prove nothing about the read-back, and we made them again.

The new runs had no such wave, on the same machines: 965 ms where there had been 13 s. But the backlog took up to 3 s longer, and in one run 27 wide questions timed out,
where the slowest had taken 6 s. Other work had landed between the two, so we do not know how much of that is the wider lane. Wide questions run at low priority, and
nothing tells the handshake queue that they are starving. That is what we would build next; on these machines it would be paid for in the backlog's time.

## The same runs, after the scan was rewritten

The scan, the answer path, routing and barriers then changed, so we made the three runs once more, at ff285f2, on fresh machines. The commands are those in
[performance.md](earlier-figures.md#40000-agents), and n1, n3 and n6 were destroyed. No run was repeated.

| runs 1, 2 and 3 | f6c97bb | ff285f2 |
|---|---|---|
| all have started, s | 8.3, 10.6, 10.3 | 8.2, 9.9, 8.6 |
| a live write before the cut: median, ms | 83, 109, 97 | 79, 99, 85 |
| the same: p99 (goal 100) | 200, 259, 324 | 170, 262, 193 |
| the backlog: median, s | 8.1, 9.8, 9.4 | 8.8, 8.9, 8.8 |
| the same: last (goal 20) | 18.7, 22.2, 20.03 | 19.5, 19.8, 19.1 |
| a live write after the return, p99, ms | 266, 965, 1,119 | 529, 1,271, 1,033 |
| connections an agent | 2.17, 2.46, 2.44 | 2.30, 2.32, 2.32 |
| questions that failed, of about 43,800 | 0, 27, 0 | 0, 0, 0 |
| the slowest wide question, s | 4.6, over 10, 8.1 | 2.2, 3.2, 4.9 |
| `light`, p99, ms | 140, 286, 273 | 187, 289, 310 |
| a question on a new connection, p99, ms | 346, 463, 396 | 366, 467, 450 |
| the same, in its worst ten seconds | 601, 1,679, 1,956 | 787, 1,906, 2,005 |
| wrong answers; promises broken | none | none |
| real agents' readings that are missing | none of 10,500 | 0, 0, 2 of 12,000 |

No question failed, the slowest wide one took half as long, and the backlog met its goal, by under a second. The machines differ between the columns,
so we cannot say how much of that is the code. Live writes and small questions still miss their goals. Small questions do so even on the ordinary day
(p99 64 to 115 ms), and reach 390 to 920 ms after the return.

Lacuna used about 1.2 cores a node on the ordinary day, and 2.2 in the storm. The machines were busy on 2.0 and 3.4 of their four; the tunnels are most of the
difference, we think. No process that we read passed 3.4 GiB.

**A regression that we suspected.** Median waits were a fifth to a half above those at 72531e9: 15 to 18 ms against 11 to 13 for `light`. So we put f6c97bb and ff285f2
on the same five machines, with the same load, and took turns: 100 questions a second for 20 s, beside sites that send for their machines, three times each.
These are means, on two such sets of machines.

| | first set: f6c97bb, ff285f2 | second set |
|---|---|---|
| `light`, median, ms | 14.8, 16.3 | 12.9, 13.7 |
| `week-offset`, median, ms | 142, 142 | 104, 103 |
| processor time of a run, all nodes, s | 188, 182 | 186, 172 |

The sets differ by more than the programs do. But `light` was slower in five pairs of six, by about a millisecond, and we did not find out why. This load
got only 3 to 8% cheaper, so a cheaper scan alone does not explain the better storm.

**What the runs do not show.**

- The check's 96 sites were declared after the federation, and landed on 7 or 8 of the 72 shards (14 to 18 at 72531e9). Its verdicts are about those. The benchmark's
  own checks, of its answers and of the backlog's count, cover the whole federation. P5 was not exercised, and the real agents were not cut off.
- In run 3, the host of the 300 real agents reached a load average of 50 on four cores. Twice during the run, `echo` had ended but its output was not read within the
  second that the agent allows. The agent logged that, and the archive shows each as a gap of one reading.

## Released agents

They cannot be told to wait, and hedge on all six nodes whenever anything takes 140 ms. We hold their handshakes for 2 s, since a refusal only brings
the next dial sooner. With 40,000 clients of the first release, every backlog was saved, 99% within 25 to 53 s on each host, at 50 to 80 connections an agent.
The nodes did a million handshakes in 65 s. At 72531e9 they served about a quarter of that on the two nodes that we read, and it took 24 to 36 s. The crowd filled each node's 12,500 connections, and
idle ones were closed to make room, which broke 29 of the check's writes in the act of being sent. Waiting handshakes now go first; that is tested, but was not run at this size.

## Askers

An asker or a busy client still takes turns, but passes by a node whose quickest recent reply is far slower than the nearest's. The quickest,
because a mean would measure the questions and not the node. With one node of three 100 ms further away, the p99 of small questions is 6 ms;
before, that node got its full third.
