# The first version, as measured

Every run up to commit ff3dba6, with the worse ones. [docs/performance.md](../docs/performance.md) has the current figures.
[simulator.md](../docs/internals/measuring.md) describes the load, the
questions and how answers are checked. Bold figures miss their goal.

**Hardware.** Two virtual machines, A and B, each with 32 AMD EPYC cores, 125 GiB and one virtual disk. A needs about 1.4 times
B's processor time for the same run. Each series on A had a fresh machine with nothing else running; B was not reserved.
All nodes are on one machine, so they share the disk and its cache and talk over loopback. Only
[the full federation](#the-full-federation-on-separate-machines) and [growth](#growth) were measured across machines.

**Size and commit.** Unless a section says otherwise, the commit is c21343d, and there are 40,000 machines at 300 sites, with 90 days of `running_jobs`
and a week of the four other metrics: 13.8 billion readings, 13 million gaps in `running_jobs`, 20 GB in three replicas.

## The headline run

```sh
lacuna bench --nodes 6 --cpus 0-23 --machines 40000 --days 90 --other-days 7 --runs kill   # or freeze, unpaced
```

Six nodes of four cores, 200 questions a second for a minute in the binary encoding, a reconnection storm,
and one node killed half-way. **On B every goal is met; on A, every goal but that of the smallest questions.** No request
failed and no answer was wrong. With all 52 billion readings on separate machines, this rate is
[not sustained](#the-full-federation-on-separate-machines).

Figures are p99 in milliseconds, from three runs, each on a fresh copy of a loaded archive. A refusal or a timeout is an
infinite wait. On A the runs alternated with those of [the baseline](baseline.md), 5830237.

| | goal | B | A | the baseline on A |
|---|---|---|---|---|
| one site or machine, up to 24 hours | 25 | 16, 17, 16 | **31, 28, 30** | **1,522, 1,408, 1,234** |
| one site, a week, or its holes | 150 | 36, 34, 34 | 57, 59, 61 | **∞** (1 to 2% failed) |
| every site, hourly, a week, on the hour | 100 | 64, 57, 59 | 77, 79, 89 | **∞** (40 to 47%) |
| the same at any offset | 400 | 161, 171, 168 | 375, 379, 340 | **∞** (89 to 98%) |
| any labels, range and step | 1,000 | 65, 70, 68 | 119, 132, 100 | **∞** (10 to 13%) |
| 40,000 sources, 90 days | 1,000 | 236, 281, 222 | 456, 369, 519 | **∞** (89 to 93%) |
| a live reading, saved and visible | 100 | 19, 19, 21 | 32, 28, 35 | 60, 55, 73 |
| the same, smallest sites | 100 | 17, 20, 17 | 35, 29, 31 | 50, 57, 57 |
| longest stall at the failure | 250 | 150, 166, 166 | 148, 158, 148 | **∞** |
| requests failed, of about 12,000 questions | 0 | 0 | 0 | **1,194, 1,111, 1,263** |
| worst ten seconds, times the goal | 3 | 1.9, 1.0, 0.8 | 1.4, 1.3, 1.3 | **∞** |
| failed node, start to ready, s | 10 | 1.6, 1.8, 1.6 | 1.9, 2.0, 2.1 | 3.0, 2.8, 3.2 |
| cores in use | 24 | 10.3 to 10.7 | 14.5 to 15.5 | 21.8 |
| memory of all nodes, GiB, without the file cache | 48 | 8.6 to 9.1 | 8.7 to 9.1 | 8.0 to 8.4 |

### A frozen node, an unpaced backlog, a wiped node

One run of each, with the same units.

| | goal | freeze, A | unpaced, A | wiped, A |
|---|---|---|---|---|
| one site or machine | 25 | **28** | **34** | 24.9 |
| one site, a week | 150 | 68 | 60 | 48 |
| every site, on the hour | 100 | 86 | 88 | 59 |
| the same at any offset | 400 | **475** | 390 | 288 |
| any labels | 1,000 | 140 | 165 | 85 |
| 40,000 sources, 90 days | 1,000 | 578 | 491 | 218 |
| a live reading, saved and visible | 100 | 33 | 28 | 27 |
| longest stall | 250 | 130 | **483** | 115 |
| worst ten seconds, times the goal | 3 | 1.6 | **13.5** | 1.2 |
| requests failed, or answers wrong | 0 | 0 | 0 | 0 |

The unpaced backlog of 47 million readings was saved in 1.4 s on A; the goal is 5 s. No node fails in that run, so its stall is
the longest wait of the whole run.

The wiped node was measured with `--days 30` (7 billion readings) and `lacuna bench --rate 100 --duration 50s` against six `lacuna serve`
processes. One was killed ten seconds in and started on an empty disk. It had its 2.1 GB back and was ready in 17.1 s.

### One question at a time

`lacuna bench single` with the headline's flags and `--each 15`, on A. Medians in milliseconds:

| class | all up | one node killed | after restarting all (the first) | mean CPU | cores at 200 a second |
|---|---|---|---|---|---|
| one site or machine | 1.4 | 1.5 | 3.1 (2.6) | 5.3 | 0.7 |
| one site, a week | 5.8 | 2.7 | 6.0 (3.7) | 26 | 0.5 |
| every site, on the hour | 12 | 12 | 41 (40) | 87 | 0.9 |
| every site, at an offset | 45 | 33 | 60 (56) | 733 | 7.3 |
| any labels | 14 | 15 | 21 (22) | 117 | 1.9 |
| 40,000 sources, 90 days | 52 | 56 | 40 (78) | 732 | 2.9 |

The two dearest classes take 10 of the 14 cores. A week at an offset has 6.7 million bucket edges that no
summary lines up with, and 90 days have 3.6 million source-days and 13 million gaps.

## The full federation on separate machines

Ninety days of all five metrics: 51.6 billion readings, 18 GB a node, loaded in 11 minutes at 9bf5745. Six nodes with TLS ran on six virtual
machines of four AMD EPYC cores. Each had 16 GiB, of which a file in memory took all but 8, so the archive had the goal's 48 GiB,
file cache included. Two more machines fed and asked, with the commands [for several hosts](../docs/internals/measuring.md#on-several-hosts).
Each column is one run, begun one to two minutes after the nodes started on a fresh copy. The stall is the longest wait of the whole run.

**At 200 questions a second the archive runs out of CPU.** At 100 nothing fails, but four classes miss their goals. No answer was wrong.

| p99, ms | goal | 200 a second, kill | 100 a second, kill | 100 a second, freeze | 50 a second, kill | one at a time: median, longest of 9 |
|---|---|---|---|---|---|---|
| commit | | 748e7f8 | 03c863f | 748e7f8 | 03c863f | 748e7f8 |
| one site or machine | 25 | **167** | **53** | **47** | **34** | 13, 31 |
| one site, a week | 150 | **239** | 112 | 112 | 67 | 14, 49 |
| every site, on the hour | 100 | **5,652** | **284** | **350** | **147** | 76, 126 |
| the same at any offset | 400 | **∞** (70% failed) | **1,261** | **946** | 364 | 143, 237 |
| any labels | 1,000 | **7,035** | 722 | 861 | 332 | 43, 117 |
| 40,000 sources, 90 days | 1,000 | **∞** (23%) | **1,439** | **1,263** | 656 | 223, 308 |
| a live reading, saved and visible | 100 | **124** | 53 | 54 | 39 | |
| longest stall | 250 | **727** | 184 | **255** | 113 | |
| questions that failed | 0 | **483** | 0 | 0 | 0 | |

Of two more runs at 100 a second, one was better and one worse: the six classes had 43, 80, 225, 824, 332 and 896 ms with a freeze at 03c863f,
and 54, 116, 441, 1,619, 804 and 1,771 ms with a kill at ca4be42. In five more at 200 a second, from 5aa58d5 to ca4be42, between 203 and 579
questions failed. Two of those had all 16 GiB, so memory alone is not the cause.

At 200 a second the machines are 93% busy, and a node gets under three of its four cores; the tunnels that carry the machines' traffic,
the kernel and the host take the rest. Scans are four fifths of a node's time, and that includes a fifth in the system calls that read files.
A node takes about 3.2 GiB, which leaves under 5 GiB of cache, and reads about 150 MB a second from disk, with little waiting.

**A node with its full share misses the 10 s goal for starting.** In eight restarts of the failed node, it was ready in 10.7 to 18.6 s.
All six together took 8.7 to 19.8 s, also in eight restarts. Most of that is building the index from the files.

## Beside other stores

```sh
lacuna bench peers --machines 40000 --cpus 0-7 --json --victoriametrics victoria-metrics \
    --clickhouse clickhouse-server --duckdb duckdb --prometheus prometheus
```

A week of `running_jobs`, 794 million readings, on 8 cores of B, in one run; other work may have used its other cores. Lacuna has three synced
replicas there; the others keep one copy, and the SQL stores answer from hand-built rollups. Waits are milliseconds, the median of five,
with the first asking in brackets; loads, and questions that take over ten seconds, are single runs. Every
store agreed with Lacuna on every figure compared: 1,044,188 for each SQL store and 57,478 for the others.

| work | Lacuna | through JSON | VictoriaMetrics 1.151 | ClickHouse 18.16 | DuckDB 1.5 | Prometheus 2.42 | goal | against the best |
|---|---|---|---|---|---|---|---|---|
| every site, hourly, a week, `detail=summary` | 7.3 (8.2) | 10 (10) | 1,010 (1,248) | 17.3 (25) | 27 (21) | 40,093 | 2× | 2.4× |
| the same with reports | 17.2 (21) | 23 (23) | | | | | 1× | 1.0× |
| largest site, 24 hours, 5 minutes | 7.2 (7.7) | 5.9 (5.9) | 25 (31) | 100 (129) | 59 (75) | 443 (443) | 5× | **3.4×** |
| readings held per machine | 13 (13) | 18 (18) | 967 (979) | 20 (20) | 27 (27) | 33,639 | 2× | **1.5×** |
| every gap of the week | 30 (30) | 98 (247) | | 129,709 | 15,749 | | 50× | 520× |
| one machine's raw day | 1.0 (1.4) | 1.3 (1.6) | 1.6 (1.6) | 3.5 (8.7) | 17 (80) | 1.3 (1.7) | 2× | **1.3×** |
| backlog, million readings a second | 89.8 | 71.5 | 22.0 | 29.7 | 5.8 | 9.6 | 2× | 3.0× |
| the same, µs of CPU a reading | 0.084 | 0.107 | 0.326 | 0.265 | 0.519 | 0.761 | | |
| live, million readings a second | 2.62 | 2.20 | 6.24 | 5.00 | 0.80 | 1.94 | 2× a cluster | **0.4×** the single node |
| the same, µs of CPU a reading | 2.76 | 3.34 | 1.20 | 1.38 | 1.87 | 4.01 | | |
| bytes a reading in one replica | 0.385 | | 0.330 | 7.4 | 5.8 | 1.8 | less | **17% more** |

The goals for live readings (2×) and for backlog through JSON (4×) are set against a VictoriaMetrics cluster of three,
which was **not measured**. Through JSON, Lacuna takes backlog 3.3 times as fast as the single node.

Bytes a reading for the other metrics, with `--machines 4000 --load-only`, at 03c863f. All miss the goal.

| | `free_cpus` | `queue_length` | `load` | `disk_free` |
|---|---|---|---|---|
| Lacuna | **0.458** | **0.335** | **1.377** | **0.927** |
| VictoriaMetrics | 0.413 | 0.255 | 1.215 | 0.622 |

## Many gaps

```sh
lacuna bench single --nodes 6 --cpus 0-23 --machines 40000 --days 90 --metrics running_jobs --gaps-per-week 200
```

That makes 100 million gaps, where the goal for a question about all 40,000 sources and 90 days is seconds. In one run on A, at ca4be42,
its median was 205 ms and its longest wait 317 ms, with or without a node killed. After all nodes were killed they were ready in 4.8 s, and
the first such question took 159 ms. The archive loaded at 68 million readings a second, and the mix of questions cost
2.5 times the CPU of [the headline's](#one-question-at-a-time). The nodes held 24 GiB, with more headroom for the garbage collector than they have now.

Filling 900,000 gaps (400 machines, 80 days, three nodes on four cores) with `lacuna sim load --lost --order …` took
1.5 to 1.6 s forwards and 1.9 to 2.1 s at random: three runs of each at 809e68f. The goal is no difference; random order **misses it by 21%**,
and takes 24% more processor time.

## The other ways in and out

These were timed while the machine was busy with other work, so they are pessimistic, and are single
runs unless a median is named. Rows without a command were timed with scripts that are not in the project.
The first table is from commits before d9b5e83, and so before the present scans and write path.

| what | size | measured |
|---|---|---|
| `lacuna import`, 3 nodes | 1 GB of CSV: 5,000 machines, 29 million rows | 12.4 s, 193 MB of memory; 15.4 s again with nothing new |
| | 1 GB: one machine, 62 million rows | 35.9 s, 223 MB |
| | up to 23,000 rows | 0.08 to 0.35 s |
| relay | 5,000 machines, which need 833 samples a second | takes 74,000 a second in requests of 500, one at a time (`go test ./internal/feed/relay -bench Samples`) |
| | two hours of them without a link | 118 MiB of spool, saved 6.7 s after a restart |
| agent | | 25 MB resident |
| `lacuna backup` | 216 million readings, 279,000 holes | 1.9 to 3.6 s, 128 MB |
| `lacuna restore` | the same, into 5 nodes with one killed | 10.6 s |
| growing from 3 nodes to 6, and back, under `lacuna bench --rate 60` | 311 million readings | 3.0 s and 2.8 s; nothing refused or wrong; longest stall 107 ms |
| declaring machines, 6 nodes | 400,000 in the inventory | 107 a second from one client; 2,944 from 64, p99 31 ms |
| the web page in headless Chromium, median of 5, two runs | 300 sites, hourly, a week | 387 and 481 ms |
| | by machine, 40,000 | 1.3 and 1.6 s |

The Prometheus API beside the native query with `detail=summary`, on three nodes that shared four cores, with a week of
40,000 machines, at commit 8fd7d19. Each question was repeated; these are the medians of 15, in each of three runs:

| question | Prometheus API, ms | native, ms |
|---|---|---|
| every site, hourly, a week | 16, 17, 14 | 17, 17, 16 |
| the same off the hour | 91, 100, 107 | 67, 65, 67 |
| the largest site, a day, `[5m]` at 5-minute steps | 2.1, 1.6, 1.6 | 1.8, 1.5, 1.3 |
| the same by machine (20 MB) | 95, 90, 85 | 59, 45, 59 |
| `[1h]` at 5-minute steps; natively, 5-minute buckets | 2.1, 1.3, 1.6 | 1.8, 1.1, 1.4 |
| a bare selector by site, hourly, a week; natively, `over=last` | 11, 11, 12 | 9.3, 7.8, 8.5 |

The node that is asked prints all of a Prometheus reply, while replicas share the printing of a native one.

The backlog's window on three nodes of one core each, at 809e68f, beside 50 live writes and 50 small questions a second. Three runs of each:

| round trip between nodes | window | backlog, million a second | live p99, ms | question p99, ms |
|---|---|---|---|---|
| loopback | follows the load | 14.0, 30.9, 28.6 | **138**, 65, **136** | 83, 42, 47 |
| | fixed at 48K readings a core | 9.8, 19.6, 18.1 | **121**, **142**, 52 | 49, 31, 36 |
| 10 ms | follows the load | 18.7, 12.8, 18.5 | 64, 65, 64 | 51, 56, 45 |
| | fixed | 6.2, 6.7, 7.0 | 55, 54, 41 | 49, 34, 35 |

The client's encodings, from `go test ./client -run xxx -bench . -cpu 1`:

| | binary | JSON |
|---|---|---|
| backlog: encode / decode a reading | 3.5 / 1.6 ns | 47 / 106 ns |
| live: encode / decode a reading | 25 / 28 ns | 288 / 1,367 ns |
| decode an answer of 50,400 cells and 40,000 reports | 5.9 ms | 119 ms |

## Growth

The goal is 2 million sources and ten times the questions on up to 100 small nodes, at 80% or more of the capacity per
core of six nodes. **It is not met.** 96 nodes hold 2 million sources and answer 2,000 questions a second, which is 47% for
each core. With fewer and larger questions it is 69%. No answer was wrong. 1,000 source hosts were not tried.

Every node here had a virtual machine of its own, and used TLS. Their traffic went through tunnels that use the same cores, with a round
trip of 2 ms or more. The tunnels took a quarter of a saturated machine at 96 nodes, so messages cost more than on a real network.
Processors were AMD EPYC, of unequal speed.

### 6, 24 and 96 nodes

```sh
lacuna sim load --machines 400000 --grids 16 --days 7 --other-days 1 --to now-2h --host 0 --hosts 4   # on each of 4 hosts
lacuna bench growth --steps mix --count 15000 --askers 192                                            # likewise, at once
```

Nodes have two cores and 8 GiB, and run c7833c1 with the change of 9561bc0. **Held equal** are the sources for each node, the askers for each node
(eight), and the size of every question: six nodes have one grid of 25,000 machines, and no question spans two grids. The six-node
figures are the mean of sixteen clusters that ran at once on the machines of the 96. Each size has two runs, the first with cold caches. Each asking process checks twelve of these answers; in the runs with a kill, all are checked.

| nodes; sources | 6; 125,000 | 24; 500,000 | 96; 2 million |
|---|---|---|---|
| questions a second, saturated | 261, 277 | 792, 807 | 1,514, 2,066 |
| the same for each core | 21.7, 23.1 | 16.5, 16.8 | 7.9, 10.8 |
| of six nodes' | | **76%, 73%** | **36%, 47%** |
| the nodes' own CPU for a question, second run, ms | 29 | 32 | 44 |
| busiest node over the mean; fullest disk | 1.05; 1.01 | 1.08; 1.02 | 1.13; 1.06 |

Next is `lacuna bench --duration 30s` with ten questions a second for each node, live readings, a storm, and a node killed half-way. The
six-node column pools fourteen clusters. The others have a run of the code above, and then one of c7833c1 alone. No request failed.

| p99, ms | goal | 6 nodes, 60 a second | 24 nodes, 240 | 96 nodes, 960 | 96 nodes, one grid, 60 |
|---|---|---|---|---|---|
| `light` | 25 | **52** | **74, 45** | **234, 135** | **125** |
| `site-week` | 150 | 96 | 145, 80 | **366, 218** | **449** |
| `week-hourly` | 100 | **251** | **538, 127** | **1,124, 913** | **2,514** |
| `week-offset` | 400 | **583** | **746**, 291 | **4,190, 2,251** | **3,517** |
| `labels` | 1,000 | 146 | 231, 90 | 728, 589 | **1,786** |
| `everything` | 1,000 | 389 | 352, 319 | **2,708, 1,742** | **2,990** |
| a live reading, saved and visible | 100 | 59 | **120**, 56 | **219, 154** | **124** |
| longest `light` question or live write | 250 | **295** | **710**, 126 | **1,319, 1,029** | **615** |
| most memory of a node, GiB | | 0.9 | 1.0 | 1.4 | 1.5 |

### One federation, with its large and popular sites

Without `--grids`, the largest site and every question grow with the cluster, so capacity is counted in sources matched. The largest
site is also the most asked about. The 24 and 96 nodes had 96 and 128 askers. At 24, some `week-offset` questions got 429.

| nodes; machines of the largest site | 6; 2,200 | 24; 6,700 | 96; 21,700 |
|---|---|---|---|
| sources in a mean question | 4,000 | 14,500 | 57,500 |
| questions a second, saturated | 261, 277 | 115, 236 | 196, 212 |
| sources a second for each core, second run | 92,000 | 71,000 (**78%**) | 63,000 (**69%**) |
| the nodes' own CPU for a source, µs | 7.3 | 8.1 | 8.2 |
| busiest node over the mean; fullest disk | 1.05; 1.01 | 1.08; 1.03 | 1.22; 1.04 |

With 256 askers and only questions about sites, the 96 nodes answered about 3,000 `light` or 1,200 `site-week` questions a second. The
busiest node then did 1.3 to 1.4 times the mean. With only 16 askers it did 2.4 times, as it does when the cluster is idle.

Ten declarations a second, one machine each, took 99 ms at the median and 166 ms at p99 there. Beside them, the p99 of `light` rose from 77 to 87 ms, and its CPU by 29%.

### 300 source hosts

Each of the 300 sites has a one-core host, a round trip of 20, 60 or 120 ms away (a hundred each). The archive is six nodes of four cores at 9561bc0,
with 40,000 machines, 8 days of `running_jobs` and one of the other metrics. The commands are those [for several hosts](../docs/internals/measuring.md#on-several-hosts), with
200 questions a second asked beside the archive. `lacuna check run` recorded there and from 60 ms away. Each column is one run.

In the last two, the hosts ran `lacuna sim live`, which was also sending the last hour again. All were cut off for 60 s, and a node's machine was destroyed half a second
after they came back. The last has the limit on new connections of 808a413, and lost the inventory's leader.

| p99, ms | paced backlog for 60 s; a node killed half-way | unpaced; a node killed 1.5 s into it | cut off and reconnected | the same at 808a413's limit |
|---|---|---|---|---|
| `light`; `site-week` | **75**; 109 | **83**; 105 | **4,272; 4,935** | **2,042; 2,069** |
| `week-hourly`; `week-offset` | **823; 1,383** | **548; 1,043** | **∞; ∞** | **7,024; ∞** |
| `labels`; `everything` | 272; **1,198** | 311; **1,026** | **8,545; ∞** | **2,920; ∞** |
| saved, from 20, 60 and 120 ms away | **124, 225, 299** | **121, 228, 406** | | |
| saved and visible, all hosts | **641** | **642** | | |
| the backlog is saved | | 47 million readings in **10.2 s**; nine sites in ten in 4.4 s | 97% of the cut's in 10 s | 99% of the cut's in 9 s |
| questions that failed | 0 of 12,095 | 0 of 6,077 | **226** of 11,985 | **22** of 11,832, all timeouts |
| promises broken | none | none | **P7 once**: a declaration found no leader in 5 s | none |

Live waits include the delay, and the handshake of any new connection. An unpaced site has one write in flight, so the largest take longest. An earlier run had
sent 13% of that backlog.
