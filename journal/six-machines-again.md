# Six machines, with the final code

## The question

[On separate machines](separate-machines.md), half of the wide level questions were refused at 700 a second, and every goal for the agents' return was missed. Questions have since become cheaper.
**Do six machines with TLS now answer 700 level and 400 `over` questions a second through the storm, and do 40,000 agents return within their goals?**

One host of 32 cores cannot say. Six nodes leave it eight cores for the askers and the agents, whose own handshakes take longer than the goal there, and its nodes share one disk and no network.
The smallest cluster that can is six machines for the nodes, a few that ask, and a few for the sources.

## The set-up

Six virtual machines of six Zen 5 cores ran the nodes of 9893185c, in a guided build, each in a cgroup of 8 GiB. Five of six cores asked, and six of eight ran the sources. They held 51.7 billion readings, which took five minutes to load.
Each run began on a fresh copy, with other questions, and with the faults of the earlier runs. The versions did not alternate.

**These machines have two more cores than the earlier ones.** Their network runs through tunnels that take one to two cores, which had left a node 2.7 of its four. So part of each gain below is the machines', and not the code's.

At first each node was *pinned* to four cores. It got 3.0 to 3.6 of them while questions queued and its machine had idle time, probably since the tunnels ran on the same four. So the later runs limit it by a *quota* of four cores, as a container is: 40 ms in every 10.
That set-up was chosen after the first runs had failed, and both are shown.

## The headline

Waits are p99 in ms: `light`, `site-week`, `week-hourly`, `week-offset`, `labels`, `everything`, `visible`. No answer was wrong in these runs, and the killed node was ready 1.3 to 1.7 s after its start.

| cores | mix, rate | failed | waits | stall |
|---|---|---|---|---|
| pinned | levels 700 | **240** of 52,734, all wide | 55, 109, ∞, ∞, ∞, ∞, 95 | 265 |
| quota | levels 700 | none | 69, 115, 3,030, 2,947, 3,048, 3,601, 124 | 514 |
| quota | `over` 400 | none | 51, 103, 378, 512, 252, 619, 92 | 272 |

**Both rates passed once, and levels only just.** A level question takes about 24 ms of the nodes, where the must allows 21, so five nodes have no time to spare. All but one of the refusals came in the last ten seconds, beside the frozen node.
`over` takes about 29 ms, and leaves a third of the cores. In a level profile the scan was 66%, and rendering 13%, half of which is gzip.

### The runs that were spoilt

Four more were made, and none counts. In one, three of the five askers started too late.

The other three **reported lost readings and wrong answers, which our script had caused.** It replaced each node's folder with a fresh copy as soon as that node's run ended, without waiting until all had stopped. The logs show a fresh node reaching one of the
previous run each time, up to a second before that was replaced. It took over the newer inventory, with the benchmark's receipts for readings that the script then deleted on every node. The sources refused to go on, and the askers expected what those should have sent.
The wrong answers that we read showed that time as tails. In the last of these runs the receipts were those of three runs before. After a stop of all nodes, a fresh copy had none of them. So stop every node before resetting any.

## The agents' return

One node is killed 25 s before it, beside 500 level questions a second. Times are seconds from the return: the median and the last.

| cores | live; goal 5 | backlog saved; goal 10 | later live writes, p99; goal 0.25 | questions that failed | connections, of which 2.2 are needed |
|---|---|---|---|---|---|
| pinned | 3.5, **11.4** | 7.9, **20.3** | **2.3** | **314**, all wide | 2.2 |
| quota | 4.1, **9.8** | 6.7, **13.1** | **2.2** | none | 2.2 |

The earlier machines needed 23.5 and 35.1 s at this rate, and failed 7,208 questions. Every acknowledged reading of the backlog was found.

**The bottleneck is the cores that the questions leave.** Those take 2.2 of each live node's four, and for nine seconds the nodes use 3.5 to 3.8. So each has about 1.4 cores for 8,000 agents. By that excess an agent costs about 2 ms,
with its backlog and its next reading. Being live in 5 s allows 0.9 ms up to the first write, of which the handshake takes half.

| one node in the first 8 s | % |
|---|---|
| questions, at least | 48 |
| handshakes; of the node's time, their key exchange | 12; 7 |
| the handler of writes; replication | 3; 3 to 5 |

### What was tried

These ran on one host, with 10,000 agents on three nodes of one core, of which one was dead. That is 2.5 times as many for each live core. Other work shared the cores, and equal runs differed twofold.

| | questions a second | the last is live, s | the last backlog, s |
|---|---|---|---|
| as it is | 60 | 4.2 | 9.2 |
| backlog waits until the crowd should be in, and has a window three times as wide | 60 | 6.7 | 14.2 |
| that, spaced by the crowd's pace ("Try spacing a crowd's backlogs by its measured pace") | 60 | 5.6 | 11.7 |
| as it is | 100 | 8.6, 8.9, 17.5 | 16.3, 22.8, 24.2 |
| the wider window alone, in turn with that | 100 | 8.7, 10.5, 14.6 | 15.5, 16.2, 25.5 |

We expected the live readings a seventh sooner without backlog beside them. But seconds with no backlog had no more handshakes than those with it. Nothing was kept.

Dropping the post-quantum half of the key exchange in a crowd would save about a quarter of a handshake. It was not built: whoever can make a crowd could then weaken everyone's connection.

The same host ran an ordinary day of 40,000 agents on six nodes once, with their folders in memory: **1.03 cores** against a goal of 0.8, **0.35 when idle** against 0.15, and a live p99 of 73 ms.
[The causes](quiet-day.md) were not looked at again. That run's return did not finish in its 25 s, since nodes and agents shared eight cores, of which the nodes got 2.5.
Eight times the agents for each core were not run again either. [Their five connections](calm-clients.md#probes-in-a-crowd) come from having more agents than places.
