# The whole federation in 48 GiB, and on 980 hosts

The goal is 500 questions a second with 90 days of all five metrics, a storm from 40,000 clients, and a node killed, frozen and slow.
**It is missed by more than ten times: with those faults, no rate that we tried was free of failures, and the lowest was 50.** Nothing was tuned here.
Each run was made once, in the order given, on one archive, so most began with a node that had not been up for long.

## The set-up

Six virtual machines of four AMD EPYC cores ran e3e370e, with TLS and default settings. A memory cgroup held each node to 8 GiB, file cache included, and
stayed full. A node's process then takes 6.1 to 6.4 GiB, which leaves under 2 GiB of cache for 11 GiB of files. Packets go through tunnels on the nodes' own cores.
Five hosts of eight cores asked in JSON, and eight fed. Twelve loaded 51 billion readings in 13 minutes.

Ten hours of the day before were left out, and the runs' backlogs went there. That keeps the last 14 hours full, which dashboards ask about, and gives each
storm new readings. The price: from that hole on, answers are checked against bounds and not for exact counts. The cells checked are a sample of each answer, and up to 4% of
answers had none small enough.

A run with `--agents` also has each asking host put ten small questions a second on new connections. So its rate has **50 more** than it says.

## Every run

Waits are p99 in ms: `light`, `site-week`, `week-hourly`, `week-offset`, `labels`, `everything`. ∞ means that over 1% failed.

| | mix, rate | what else happened | failed | waits |
|---|---|---|---|---|
| 1 | levels 50, 100, 200, 300; `over` 100, 150; 20 s each | nothing. **Spoilt:** see below | refused or timed out: 0, 0, 57 of 3,897, 268 of 5,910; 0, 224 of 2,966 | |
| 2 | levels 100 + 50, 105 s | `lacuna check`; a node's machine destroyed at about 65 s. **No agent ran:** our script gave a flag twice | 39 of 15,726; 3 before the loss | 106, 211, ∞, ∞, 8,974, ∞ |
| 3 | levels 100 + 50, 110 s | five nodes; [980 hosts](#980-source-hosts) | 1,954 of 16,677 | all ∞ |
| 4 | levels 100, 40 s | the lost node is being rebuilt | 21 of 3,997 | 169, 299, ∞, ∞, ∞, 8,536 |
| 5 | levels 150, 20 s | nothing; a minute after the rebuild | 41 of 3,061 | 156, 244, ∞, ∞, ∞, ∞ |
| 6 | levels 50, 20 s | sites send 47 million readings unpaced, in 3.0 s | none of 939 | 50, 267, 442, 591, 1,958, 431 |
| 7 | levels 50 + 50, 110 s | 40,000 agents; killed, frozen, a disk at 20 IOPS | 53 of 10,980 | 582, 656, ∞, ∞, ∞, ∞ |
| 8 | `over` 50 + 50, 110 s | 40,000 agents; killed, frozen, 100 ms of delay with 50 of jitter | 566 of 11,019 | all ∞ |
| 9 | levels 100, 25 s | sites send a paced backlog, 29% of it again; 44 s after the restarted node was ready | 14 of 2,522, all refusals | 106, 205, ∞, ∞, ∞, ∞ |

No answer was wrong in runs 2 to 9. The rebuild took 159 s from an empty folder to ready.

**In run 1 the judge rejected 9 to 15% of the answers.** One of the twelve loaders had given up after 74 of its 90 days, when the archive had told it to wait for 30 s, and we had not read its log.
The rejected answers that we read lacked that host's sites from that day on, and reported the gap. Once it was loaded, none was rejected. `lacuna sim load` now outwaits an overload.
The run is still our only one with six warm nodes and no writes: 100 a second of either mix was served.

### Runs 7 and 8, by phase

The state of the killed and the frozen process was read back each time.

| from, s | | levels: failed; `light` p99 | `over`: failed; `light` p99 |
|---|---|---|---|
| 0 | all agents start | 0; 235 | 0; 178 |
| 15 | their links are cut | 0; 197 | 0; 129 |
| 45 | they return, and a second later a node is killed | 11; 408 | 94; 1,635 |
| 65 | it is started again | 26; 900 | 395; ∞ |
| 80 | another is frozen | 2; 174 | 48; 2,505 |
| 88 | it wakes | 0; 199 | 20; 891 |
| 93 | a third is slow | 14; 1,146 | 9; 172 |
| | start to ready, s | 14.8 | 18.5 |
| | the backlog is saved: median, last, s | 9.7, 21.6 | 12.3, 37.4 |
| | connections an agent | 3.1 | 3.8 |

The node listened after 0.2 s. The rest was catching up on the storm that it had missed, on busy machines. In run 8 that overlapped the freeze by 3 s.
**Its return did more harm than its death.** We think that it takes its home shards back with an empty cache, but did not test that. Every agent's reading was saved, and every acknowledged one of the backlog was found.
Fifteen seconds before the cut were too few to time an ordinary live write: the cut caught some in flight.

## Where the time goes

Run 5, all six nodes, for each question:

| | |
|---|---|
| processor time | 103 ms; 500 a second would need about 35 |
| system calls (one node's, times six) | 3,500, of which 520 are reads of files or sockets |
| reads that reach the disk | 130, of 7 MB together |
| pages that miss the cache | 142, or 37% of look-ups |
| totals that miss it | 0.2% of look-ups |

In run 1, with every node warm, five nodes' counters give about 66 ms for a level question and 130 for `over`, at 100 a second. [With a quarter of the data](six-machines.md) this version took 67 to 107, a backlog included.

| one node's profile | run 5, levels | run 8, `over`, during the cut |
|---|---|---|
| loading blocks that missed the cache | 39% | 37% |
| of that, decoding them and cutting tiles | 32% | 32% |
| of that, reading them | 8% | 6% |
| asking the kernel to read ahead | 8% | 4% |
| collecting garbage | 11% | 11% |
| answering from totals | 6% | |
| serving HTTP | 3% | 3% |

We expected to wait for the disk, and did not: the machines spent 0.1 of 24 cores waiting. Nor do totals thrash; [their own half of the cache](cache.md) holds. Sources that totals cannot
answer for take 58% of a level run, and most of that is decoding blocks. A node has about 1.8 GB of decoded pages in its heap, and the file cache is too small to help: in run 5 more bytes came from the disk than the nodes read.

So there was no plain fault to mend. What we would try, in this order, none of it built:

1. Let a scan of old days use a block without cutting tiles or entering the cache. Cutting was 14% of a profile from run 2, and the garbage comes on top.
2. Keep a restarted node from being asked for wide shares until its totals are warm.
3. Give the 0.7 GB of hourly summaries, which only `over` uses, to pages while nobody asks for them.

By the shares above, a level question would still cost about 35 to 55 ms here without any loading.

## 980 source hosts

`--hosts` could not exceed the 300 sites, so it now divides machines too (34d1f5c). Each of 980 hosts of one core ran 40 or 41 agents, a third each 20, 60 and 120 ms away; the farthest lost 0.5% of packets.
After 20 s all agents' links were cut for 30 s, inside their processes.

Run 2 was meant to be the test, with a third of the hosts flapping and a node destroyed in the storm. Run 3 repeated it with the script mended, but **the node had by then been gone for over three minutes, and no link flapped.**
Its replacement machine was being set up during the run.

| | |
|---|---|
| all have started: median, last | 7.8, 19.7 s |
| the backlog of 47,149,385 readings: median, last | 24.5, 68.5 s; all were found |
| a live write after the return: median, p99 | 5.1, 48 s; one of 74,054 was unsaved when the run ended |
| connections an agent | 7.4 |
| questions that failed | 1,954 of 16,677. From 10 s after the return, nearly all wide ones; from 40 s after, a third of the small ones |

**The archive had not recovered a minute after the return.** The five machines were busy on 16 of 20 cores, 10 of them in Lacuna, and lost 2.5 more to their hosts. Nodes logged now and then that they could reach no peer.
Run 7 had half the questions, eight hosts and no such outage, so we cannot say how much is the rate and how much the tunnels to 980 hosts.

`lacuna check` recorded both runs at 30 writes a second, on 16 and 13 of the 72 shards. **It called P7 broken 14 and 16 times,** and every other promise that it exercised kept; backups were not, nor P5 in run 2.
We read five violations of each. Those of run 2 are its own read-back, cut off by our `--settle 60s`. Those of run 3 are real: questions refused with 429.
