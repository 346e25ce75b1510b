# Every figure up to commit e7022668

The manual's page on performance had grown to hold runs of four versions, so that a reader could not tell which figures described the program in hand.
It now has only [the latest of each](../docs/performance.md). This is the whole page as it stood at that commit, which "this version" means below.

Bold figures miss their goal. The headline run, the runs on separate machines and the wide federations are of this version. All other figures are of
[the second](second-version.md), which answered from caches and had no exact sums, or of [the first](first-version.md), which is commit ff3dba6.

The headline and the peers ran on virtual machines of 32 AMD EPYC cores, 125 GiB and one disk, with nothing else running in them. The nodes
shared that disk and its cache, and talked over loopback.

## The headline run

```sh
lacuna bench full --data /big/bench --nodes 3 --steps costs,storm
lacuna bench full --data /big/bench --steps storm --level-rate 320 --over-rate 160
```

Three nodes of four cores and 8 GiB, file cache included, hold 26 billion readings of 20,000 machines. That is each node's full share of the federation, so
[the goals are scaled](../docs/internals/measuring.md#the-headline-at-full-size). They are asked in JSON during a reconnection storm. One is killed and returns cold, and another is frozen.

These are three runs of commit d84cef79, built with the profile that `deploy/release` uses, on a Zen 3. Each had other questions (`--questions` 1, 2 and 3).
No request failed in any of the twelve storms, and no checked answer was wrong. Bold figures miss the must, or the goal where there is no must.

| | must; goal | levels | `over` |
|---|---|---|---|
| questions a second, none failing; no more were tried | levels 560; 800. `over` 320; 480 | 560, 560, 560 | 320, 320, 320 |
| processor time of a question, ms | levels 10.5; 6. `over` 16.5; 10 | 10.3, **10.7, 10.9** | **18.0**, 16.1, **16.8** |
| that of a small one | 1; 0.6 | **1.35, 1.35, 1.5** | **2.6, 2.0, 2.5** |
| the first questions after a start, times | 1.1 | 1.09, **1.11, 1.20** | **1.28, 1.33**, 1.08 |
| the same without the file cache | 1.8; 1.3 | **1.9, 2.9, 2.2** | **2.1, 2.2, 2.1** |
| a node's own memory at most, GiB | 3; 2 | 1.77 | 1.25 |
| disk, bytes a reading | 0.60; 0.56 | 0.563 | 0.563 |
| the killed node, start to ready at most, s | 3 | 1.6 | 1.4 |

| p99 in the storm, ms | goal | 320 level questions a second | 160 `over` questions |
|---|---|---|---|
| one site or machine, up to 24 hours | 20 | 17, 17, 18 | 18, **29**, 17 |
| one site, a week, or its holes | 30 | 28, 28, 27 | 27, **32**, 25 |
| every site, hourly, a week, on the hour | levels 75. `over` 100 | **123, 86, 114** | 91, **168**, 87 |
| the same at any offset | levels 75. `over` 150 | **98, 78, 112** | 100, **245**, 117 |
| any labels, range and step | 150 | **211, 212, 182** | 91, 150, 131 |
| every source, 90 days | 300 | 251, 300, **325** | 227, **389**, 201 |
| a live reading, saved and visible, smallest sites included | 50 | 45, 32, 36 | **53, 57**, 36 |
| the longest stall | 250 | 159, 156, 156 | 156, 183, 153 |
| the worst ten seconds, times the goals | 3 | **4.7, 3.7, 5.0** | 2.9, **5.3**, 2.1 |

At 560 level or 320 `over` questions a second, small questions still have a p99 of 22 to 26 ms. Wide ones queue, for a p99 of up to 2.2 and 1.2 s.

[The journal](headline-three-times.md) has where the time goes, the third version beside this one, and the figures of `lacuna bench overload`.

### Reports, calendars and site tokens

Three nodes with 31 days of `running_jobs` from 40,000 machines (`lacuna sim load`), warm, on a host that other work kept fully busy.
Each is the median of 4 to 21 askings in a row with curl, in JSON, at 2f2a920.

| question | wait |
|---|---|
| [availability](../docs/reference/monthly-report.md) for 30 days, by site | 0.12 s |
| the same by machine, 12 MB | 0.49 s |
| by site, once every machine has given holes up, so that all are listed | 0.93 s |
| every site for 30 days, with reports: by a fixed day; by Chicago's day; by Paris's month | 0.03 s; 0.13 s; 0.08 s |
| the largest site, hourly, a week, over TLS: with its own token; with an administrator's and a `match` | 12 ms; 11 ms |
| that site closes its 3,158 tails (`lacuna machines close`, once) | 0.7 s |
| Python: every site, hourly, a week, as 50,400 rows; availability by machine | 0.17 s; 0.91 s |

A relay for 40,000 machines takes 43,000 samples a second with two passed labels, and 62,000 without (`BenchmarkPassedLabels`).
With `--series`, a million series on 1,000 targets and eight busy cores, it takes 400,000 or more, with 304 bytes of heap a series. It declares them in 6 s. On 20,000 targets it takes 200,000 (`BenchmarkAMillionSeries`).

### Starting

A node on four cores with a full share's 100,000 sources, 90 days and 31 million gaps is ready 1.0 to 1.1 s after it was
killed; the goal is 3 s. That archive has a period of 30 minutes, since a start reads no values, and its files were in the system's cache. With
a tenth of the real share (2.6 billion readings) it takes 0.3 to 0.4 s; the goal is 1 s. Each is three runs, on a busy machine.

### Three years of passing machines

`LACUNA_YEARS=full go test ./e2e -run TestYears -v -timeout 0` runs three nodes in one process, and moves their clocks a day at a
time. Each day 2,000 machines come and go at ten sites, with two metrics and 12 readings of each, and 90 days are kept. Two nodes are never
restarted. This is one run with the code of 25c83aa, on 22 cores of a machine with a load of about 80, so its times are rough. A heap is the least of eleven weighings.

| | day 93 | day 393 | day 793 | day 1,093 | range of 11 check-ups |
|---|---|---|---|---|---|
| live heap of a node | 320 MB | 332 MB | 327 MB | 328 MB | 315 to 333 MB |
| its day files | 12.6 MB | 12.7 MB | 13.1 MB | 13.2 MB | 12.6 to 13.2 MB |
| its indexes, inventory and logs | 29 MB | 31 MB | 30 MB | 31 MB | 29 to 36 MB |
| a start | 1.4 s | 2.2 s | 1.7 s | 1.1 s | 1.1 to 3.3 s |
| totals by site, for an hour | 2.3 ms | 3.2 ms | 4.8 ms | 4.4 ms | 1.6 to 4.9 ms |
| the same for 90 days | 22 ms | 58 ms | 59 ms | 33 ms | 22 to 84 ms |

A retired machine costs memory and time at a start until it expires. With 300,000 of five metrics, all with readings, each of three
nodes on four cores holds 1.6 GB of live heap, caches included, and idles at 0.09 cores. It starts in 4.6 to 6.3 s (three runs, on the same
busy machine). The site's total of the last hour takes 3.9 ms, against 3.2 ms without them. [The journal](years.md) has what used to grow.

### After an upgrade

Three nodes on eight cores of a busy machine convert the last release's folders, with 4.6 billion readings of 3,600 machines each. That takes 146 s on two threads a node,
and the folders grow by 21%. Meanwhile they are asked 60 level questions a second, beside live writes. None fails. Small questions have a p99 of 20 ms, and the widest 1,353 ms. This is one run.

## On separate machines

Six virtual machines of four cores held all 90 days of all five metrics, 52 billion readings, with TLS and JSON. A cgroup kept each node to 8 GiB, file cache included.
Packets go through tunnels on the same cores, which left a node about 2.7 of them. The machines differ in speed. Each column is **one run** of this version, unless it names another, with the commands [for several hosts](../docs/internals/measuring.md#on-several-hosts).

No answer was wrong, and every acknowledged reading was found. **The rates of 700 level and 400 `over` questions a second are not reached.** [The journal](separate-machines.md) has every run, and the profiles.

In the headline run, a node is killed and returns cold, and another is frozen. The goals are for 400 level or 200 `over` questions a second. ∞ means that over 1% failed.

| p99, ms | goal | levels, 400 a second | levels, 700 | `over`, 200 | `over`, 300 |
|---|---|---|---|---|---|
| one site or machine | 40 | **68** | **79** | **50** | **58** |
| one site, a week | 60 | **144** | **151** | **119** | **115** |
| every site, on the hour | levels 150; `over` 200 | **3,935** | **∞** | **667** | **1,397** |
| the same at any offset | levels 150; `over` 300 | **3,605** | **∞** | **923** | **1,838** |
| any labels | 300 | **3,721** | **∞** | **601** | **1,250** |
| 40,000 sources, 90 days | 600 | **4,298** | **∞** | **1,514** | **2,008** |
| a live reading, saved and visible | 100 | 99 | **104** | 69 | 88 |
| questions that failed | none | none | **5,717** of 52,575, all wide | none | none |
| longest stall | 250 | **299** | **264** | **920** | **311** |
| start to ready, s | 3 | 1.4 | 1.9 | 2.5 | 1.5 |
| a node's own memory, GiB | 2 | 1.85 | 1.80 | 1.31 | 1.48 |

### The agents' return

With one node dead, 40,000 agents return at once with two hours of backlog, each on its own TLS connection. On four hosts they are 40 ms away. On 96 they are 20 to 120 ms away, and a third lose 0.5% of their packets.
Beside the level questions, 50 small ones a second come on new connections. Times count from the return, and a run ends 70 s after it.

| | goal | third version | this one | third version | this one | this one |
|---|---|---|---|---|---|---|
| source hosts; questions a second | any; 500 | 4; 100 | 4; 100 | 96; 150 | 96; 150 | 96; 500 |
| live again: median, last, s | 5 | 7.5, 21 | 3.6, **12** | 11, 29 | 4.3, **18** | 6.3, **24** |
| backlog saved: median, last, s | 10 | 7.7, 21 | 12, **24** | 14, 29 | 14, **25** | 18, **35** |
| later live writes, p99, s | 0.25 | 11 | **2.5** | 20 | **5.5** | **11** |
| questions that failed, all wide | none | 26 | **11** | 579 | **140** | **7,208** |
| the last of them was asked at, s | | 19 | 13 | the end | 17 | the end |

In the last two columns, the agents' figures leave out one host, whose only core was full. Its 3,173 agents took 64 and 80 s. At 500 a second, wide questions are refused without any storm too.

### A wiped node, and power cuts

A wiped node had its 13.6 GiB back and was ready after 49 s; the goal is 50. Meanwhile 150 level questions a second were asked, and none failed.
The p99 of small questions rose **1.6** times, that of live writes **2.3**, and that of wide questions **3.0**; the goal is 1.5.

With 4.4 billion readings, the power was cut ten times under load, six of them on all nodes at once, while the nodes converted the third version's files. They were ready within 4 s each time,
and `lacuna check` found no promise broken.

## A sick node, and three data centres

Commit bddf6ed, on six machines of four cores in three zones, with TLS and 10,000 machines for eight days. Two `lacuna bench` processes each asked
75 level questions a second in JSON: one at the healthy nodes, and one through the Go client at all six, with live writes. Plain HTTP writes of
one reading went to the healthy nodes, beside a declaration every 1.4 s. Each row is one run of 20 s, from at least 5 s after the fault began. A wide p99 rests on 300
waits. No request failed. [Slow nodes](../docs/internals/scheduling.md#a-slow-node) says what the nodes do.

| p99 in ms: small / wide / write | at the healthy nodes | through the Go client | goal |
|---|---|---|---|
| healthy | 28 / 89 / 37 | 28 / 89 / 44 | |
| one disk at 20 IOPS, with a warm cache | 25 / 83 / 34 | 26 / 96 / 36 | 2 times healthy |
| one node 100 ms away, with 50 ms of jitter | 28 / 97 / 34 | 27 / 76 / 40 | 2 times healthy |
| healthy, later, when one machine had slowed down | 43 / 124 / 77 | 45 / 164 / 73 | |
| one link at 10 Mbit/s | 69 / **251** / 143 | **121** / 306 / **176** | 2 times the later run |
| the same again | 47 / 169 / 74 | 65 / 234 / 120 | 2 times the later run |
| backups, one after another | **79 / 261 / 130** | **79 / 270 / 111** | 1.5 times the later run |
| three centres, 30 and 80 ms apart; asked in a near one | **80** / 224 / **96** | **201 / 456 / 178** | 60 / 260 / 60 |

Across three centres the medians were 43 / 113 / 54 at the near nodes. A zone that is cut off was not ready at any look from 5 s on, which is the goal.
With every sync of one node delayed by 450 ms, a backlog of 188 million readings takes 3.9 to 5.5 s instead of 2.8 to 3.2: 1.3 to 1.95 times, against a goal of 2. That
is three runs of six nodes of one core, on one quiet machine. The table is from before backups were paced, and before the client kept to the nearest centre. Packet loss, busy neighbours, a cold slow disk and a rebuild were not measured.

## 40,000 agents

Each machine has [its own client and TLS connection](../docs/internals/measuring.md#a-client-for-each-machine), 40 ms away. The archive is six virtual machines of
four cores, with 8 days of `running_jobs` and one of the other metrics. Six machines of eight cores run the agents, at a load average under 1 before the cut.
Packets go through tunnels on the nodes' own cores, with an MTU of 60,000, and the machines differ in speed.

```sh
lacuna sim load --machines 40000 --days 8 --other-days 1 --to now-2h --host 0 --hosts 6           # on each of 6 hosts
lacuna bench --agents --ordinary 5m --duration 70s --begin TIME --rate 0 --host 0 --hosts 6       # likewise
lacuna bench --agents --ordinary 5m --duration 70s --begin TIME --rate 100 --no-sources --real-site real
lacuna check run record --for 410s --settle 3m
```

All start at once, run for five minutes, and return from a cut with 47 million readings. A second later, one node's machine is destroyed. Beside them run
300 `lacuna agent` processes with a period of 10 s, half of them of the first version, which are not cut off. Each run had machines of its own, and the code of ff285f2.

| | goal | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| all have started, s | | 8.2 | 9.9 | 8.6 |
| a live write before the cut, beside the questions: median, p99, ms | p99 100 | 79, **170** | 99, **262** | 85, **193** |
| the backlog is saved: median, last, s | 20 | 8.8, 19.5 | 8.9, 19.8 | 8.8, 19.1 |
| a live write after the return, on five nodes, p99, ms | | 529 | 1,271 | 1,033 |
| connections an agent; 2.2 are needed | | 2.30 | 2.32 | 2.32 |
| questions that failed, of about 43,800 | none | 0 | 0 | 0 |
| a question on a new connection, p99, ms: the whole run; its worst ten seconds | 1,000 | 366; 787 | 467; **1,906** | 450; **2,005** |
| `light`, p99, ms | 40 | **187** | **289** | **310** |
| the slowest wide question, s | | 2.2 | 3.2 | 4.9 |
| wrong answers; promises broken | none | none | none | none |
| readings of `running_jobs` missing from the real agents, of 12,000 | none | 0 | 0 | **2** |

The two readings were never taken: the real agents' host was overloaded, their command timed out, and both show as gaps. The check's own sites lay on
7 or 8 of the 72 shards, and it did not exercise P5. During the storm the five machines were busy on 17 of their 20 cores, 11 of them in Lacuna.

| without questions; one run each | commit | goal | measured |
|---|---|---|---|
| an ordinary day: a live write, p99 | 58809f4, gathering for 10 ms | 100 ms | **107 ms** |
| the same: the six processes together, over a period | | 2 cores | **2.4 cores** |
| 40,000 first starts at once, each declaring itself | | | 8.5 s, on 1.00 connections each |
| a node freezes for 33 s: its agents' stall | 72531e9 | 500 ms | on the host looked at, 97% were within it; **625 ms** at most, but for one host's 3.5 s |
| its agents are back after it wakes | | | 74% in 38 s, and 99% in 68 s |
| 40,000 clients of the first version return with their backlog | 72531e9 | | 99% in 24 to 36 s, on 63 to 81 connections each; a question on a new connection had a p99 of 511 ms |

## Beside other stores

```sh
lacuna bench peers --machines 10000 --cpus 0-7 --json --promql --mix-for 8s --live-for 4s \
    --victoriametrics victoria-metrics --clickhouse clickhouse-server
```

Eight days of `running_jobs`, on the same 8 cores. Lacuna has three synced replicas; VictoriaMetrics 1.151.0 and ClickHouse 26.7 are one node with one copy.
Lacuna and VictoriaMetrics are asked through the Prometheus API, and each question is new. Writes to Lacuna are in its binary encoding. Figures are medians of
three runs at e668cb9, alternating with the first version and ClickHouse on one Zen 3 machine. Every figure that was compared agreed; the mix's answers are not compared.

| work | first version | Lacuna | VictoriaMetrics | ClickHouse | against VictoriaMetrics | goal |
|---|---|---|---|---|---|---|
| the mix, in whole buckets and without reports, questions a second | 1,351 | 2,327 | 24.0 | | 97× | 40× |
| every site, hourly, a week, at an offset, ms | 32.8 | 27.3 | 378 | 1,006 | **14×** | 40× |
| the same as a level, in JSON with `detail=summary`, ms | | 6.4 | as above | | **59×** | 100× |
| the same on the hour, ms | 7.7 | 4.8 | 366 | 5.2, from a rollup | 76×; **1.1×** ClickHouse | 3× ClickHouse |
| the largest site, a day, 83 s steps, ms | 8.5 | 5.0 | 18.8 | 81.5 | **3.8×** | 10× |
| one machine's raw day, ms | 1.4 | 1.3 | 1.8 | 12.3 | **1.4×** | 2× |
| backlog, million readings a second | 68.8 | 103 | 17.6 | 38.2 | 5.9× | 3.7× |
| live readings, million a second | 1.76 | **2.37** | 4.74 | 1.62 | 0.5× | 2× its cluster, or about 3.8 million |

The goal for the mix was set from another measurement, in which the first version had 8×. Here it has 56×, so the gain in the mix is 1.7 times, not 5.
The week at an offset takes 10.4 ms in JSON after a load in JSON, and 20 to 37 ms after the faster binary load. The cause is not known.
A VictoriaMetrics cluster was **not measured**. ClickHouse was its engine from the `chdb` package, behind a small HTTP front that passes
inserts through a file, so its rates of writing are low estimates. Its table has no tuned codecs, so its size is not compared.

Bytes a reading in one replica, everything included, from one run with `--load-only` at 97a317e (`disk_free` at d009e5e). The goal is to be below both peers.

| | `running_jobs` | `free_cpus` | `queue_length` | `load` | `disk_free` |
|---|---|---|---|---|---|
| Lacuna | 0.238 | 0.332 | 0.218 | 1.112 | 0.434 |
| VictoriaMetrics | 0.340 | 0.417 | 0.266 | 1.219 | 0.626 |

### Expressions

```sh
lacuna bench peers --expressions --machines 40000 --cpus 24-31 --victoriametrics victoria-metrics
```

The whole federation, with eight days of two metrics, asked through the Prometheus API of both stores at a new time off the hour each time. This is **one run** at
5a1dacd, on a machine with a load of 20 to 50, so the ratio is of processor time, which counts all three of Lacuna's nodes. The answers are not compared: VictoriaMetrics
gives no bounds, and samples a subquery that Lacuna takes at every instant. The goal is 10×. It is **missed** where an operator works on single machines over a range.
The last four rows are newer. They have 4,000 machines, and are the middle one of three runs beside VictoriaMetrics 1.151, with the worst in brackets.

| expression | range, step | wait, ms: Lacuna | VictoriaMetrics | processor, ms: Lacuna | VictoriaMetrics | ratio |
|---|---|---|---|---|---|---|
| utilisation by site | 7d, 1h | 38 | 4,588 | 144 | 29,103 | 202× |
| `topk(10, min_over_time(sum by (site) (free_cpus)[1h:]) >= 500)` | instant | 7 | 295 | 23 | 1,459 | 63× |
| `topk(10, sum by (site) (avg_over_time(running_jobs[1h])))` | 7d, 1h | 42 | 1,482 | 162 | 10,257 | 63× |
| `max(sum by (site) (max_over_time(running_jobs[1h])) > 1000)` | 7d, 1h | 63 | 1,532 | 260 | 10,797 | 42× |
| `quantile_over_time(0.95, sum by (site) (running_jobs)[1d:])` | 6d, 1d | 19 | 1,306 | 51 | 9,117 | 179× |
| `deriv(sum by (site) (running_jobs)[1h:5m])` | 1d, 1h | 27 | 388 | 64 | 2,870 | 45× |
| `topk(10, avg_over_time(running_jobs[1h]))` | instant | 48 | 320 | 115 | 1,406 | 12× |
| `count by (site) (running_jobs > 30)` | instant | 40 | 320 | 96 | 1,426 | 15× |
| the same | 7d, 1h | 1,244 | 1,634 | 3,280 | 10,347 | **3.2×** |
| `quantile(0.9, avg_over_time(running_jobs[1h]))` | 7d, 1h | 1,094 | 2,637 | 2,950 | 11,083 | **3.8×** |
| `sum by (site) (delta(running_jobs[1h]))` | 1d, 1h | 75 | 96 | 90 | 308 | **3.4×** (3.3) |
| `sum by (site) (rate(running_jobs[1h]))` | 7d, 1h | 401 | 502 | 510 | 1,326 | **2.6×** (2.2) |
| `sum by (site) (changes(running_jobs[1h]))` | 1d, 1h | 113 | 138 | 132 | 357 | **2.7×** (2.6) |
| `sum by (site) (deriv(running_jobs[1h]))` | 1d, 1h | 67 | 50 | 122 | 236 | **1.9×** (1.7) |

The present and the page were timed on three nodes that shared eight cores with the browser, with eight days of `running_jobs` for 40,000 machines, loaded by
`lacuna sim load` until seconds before. The machine's load was about 100. Each is the median wait of nine requests by `curl`, or of three loads in headless Chromium
from navigation to the first frame with an answer.

| what | wait, ms |
|---|---|
| `/v1/now` by site; with an estimate; by machine (4.6 MB) | 11; 162; 310 |
| the page: the last hour; the last week; Now | 590; 820; 370 |

## Wide federations

These are of this version, on 8 cores of a busy host. Trust processor time over waits: the same run differs by a quarter. [The journal](wide-federations.md) says what each change gained.

```sh
lacuna bench peers --wide 8 --machines 2000 --sites 300 --victoriametrics victoria-metrics
```

That is 415 million samples. VictoriaMetrics is 1.151.0, built with cgo, with one copy against Lacuna's three. Both runs are shown, and 13 million figures agreed in each.

| ms | wait | its wait | processor | its processor | times as fast, by wait | goal |
|---|---|---|---|---|---|---|
| by account and site, hourly, a week | 541; 477 | 846; 850 | 1,241; 1,359 | 1,947; 1,803 | **1.6; 1.8** | 10 |
| at an offset | 362; 436 | 998; 915 | 1,009; 1,067 | 1,786; 1,801 | **2.8; 2.1** | 10 |
| as a level, at an offset | 375; 556 | | 973; 1,146 | | | |
| the machines' load by site, hourly, a week | 57; 79 | 246; 252 | 129; 137 | 734; 651 | 4.3; 3.2 | |
| at an offset | 87; 121 | 198; 228 | 227; 259 | 646; 619 | 2.3; 1.9 | |
| a site's panel: jobs by account | 8.2; 10.6 | 11.3; 11.8 | 10; 9 | 16; 14 | **1.4; 1.1** | 3 |
| load by rack | 12; 22 | 11; 17 | 19; 23 | 21; 24 | **0.9; 0.8** | 3 |
| processor rates by mode, in PromQL | 31; 73 | 31; 42 | 58; 103 | 89; 88 | **1.0; 0.6** | 3 |

Loading took 0.43 and 0.46 µs a sample, against 0.40 and 0.45. A copy has 1.89 bytes a sample, against 1.13: scrapes this small bear much of a six-byte digest.

```sh
go test ./internal/query -run XXX -bench 'Accounts|LoneSeries' -machines 20000 -count 3
go test ./internal/query -run XXX -bench Wide -machines 5000
```

The first keeps the same figures as series and as streams, and its columns are medians. The second has a relay's fine period, and ran once. Series should be as quick as streams.

| an hourly week, processor ms | 20,000 lone series | as streams | 5,000, relayed | 300 targets of 60 accounts | as streams | relayed |
|---|---|---|---|---|---|---|
| a level | **168** | 47 | 460 | 804 | 1,027 | 773 |
| at an offset | **170** | 57 | 483 | 921 | 1,424 | 910 |
| its peak | **332** | 63 | 2,422 | **2,635**, in one run | 2,108 | 5,830 |
| `over=avg` | **531** | 109 | 222 | 611 | 1,372 | 827 |
| at an offset | **1,373** | 173 | 416 | 778 | 1,595 | 979 |

| a new cluster, one run each | before weights | now | goal |
|---|---|---|---|
| 12 nodes; 40,000 machines of 5 streams, and a site of 1,000 with 400: the fullest heap over the emptiest | 2.2 | 1.02 | 1.3 |
| 48 nodes; a third of the questions about the simulator's sixth largest site: the busiest over the mean, twice | 8.3; 10.2 | 2.9; 3.3 | 4 |
| the same about a site of one slice | 6.5 | **5.8** | 4 |

Three nodes with a limit of about 4 GiB each took live JSON for 400 plain streams a machine, as fast as they could. One was then killed. For so many series, [targets](../docs/concepts.md#series-with-labels) cost far less.

| streams on each node | µs a reading, three copies | a start, s | heap a stream, bytes |
|---|---|---|---|
| 2 million | **10.9** | **8.6** | 761 |
| 4 million | **20.3** | **49** | 761 |
| goal | 8 | 3 | |

## Measured only for the first version

These were not run again, and the store and the path of a question have changed since. The links give the methods.

| what | the first version |
|---|---|
| [100 million gaps](first-version.md#many-gaps) | 205 ms for all sources and 90 days. Filling gaps in random order took **21% longer** |
| [import, relay, backup, restore and the page](first-version.md#the-other-ways-in-and-out) | 1 GB of CSV in 12 to 36 s; 74,000 relayed samples a second; 216 million readings backed up in 2 to 4 s and restored in 11 s |

### Growth

The goal is 2 million sources on 96 nodes, at 80% of the capacity per core of six nodes, and for regions at most 1.15 times the nodes' own
processor time. With level questions it is met only where each region is asked at its own [cell](../docs/reference/cluster.md#divide-a-large-cluster-into-cells).

```sh
lacuna sim load --machines 400000 --grids 16 --days 7 --other-days 1 --to now-10m --host 0 --hosts 16   # on each of 16 hosts
lacuna bench growth --mix levels --askers 64 --duration 15s --begin 2027-01-06T13:00:00Z               # likewise
```

Each node had a virtual machine of two AMD EPYC cores, of unequal speed, and used TLS. The comparison is 16 clusters of six nodes and 25,000 machines, run at once on
the same machines: together 10,740 level questions a second, or 7,110 with `over`. One federation has no `--grids`, 32 askers a host and runs of 20 s, and its capacity is in sources matched.
The code is e82be3b, on 96 nodes with 8fec658 and a138266. Two figures are two runs.

| 96 nodes | levels | own time | `over` | own time |
|---|---|---|---|---|
| one federation | **61%, 65%** | 1.35 | 81%, 89% | 1.00 |
| 16 grids in cells, asked at any node | **71%, 72%** | **1.24** | **73%, 77%** | **1.16** |
| the same, with a node killed | **69%** | **1.28** | | |
| each grid asked at its cell (15 of the 16 were) | 93% | 1.07 | | |
| 16 grids without cells | **36%** | **2.08** | | |

| one grid three times as popular, questions a second | levels | `over` |
|---|---|---|
| in cells, after `lacuna spread` to all 16 | 6,356, 6,525 | 4,347 |
| without cells, which it must match | 3,710, 3,725 | 2,909 |

With live readings, a backlog and a node killed, one federation gave 52% of the undisturbed six. The popular grid gave 3,896 a second under the same, with four
machines added and retired each second; those answers cannot be checked. Of the others about 600 a run were checked, and none was wrong. No request went unanswered, but the
archive was saturated: up to 4% were refused at first, and count once answered.

Tunnels and the host took over two fifths of each machine, and about half of what 96 nodes add. The slowest of the 16 equal clusters ran at 90% of their mean, which caps
any fixed mix. [The journal](growth.md) has every run.

## Copying an old archive

Four exporters are read at a time, with all their series, since the count needs those that are not selected too. Memory does not grow with the range.
Here the old archive, three nodes and the copy share eight busy cores, with their data in memory:

| from | history | samples | time | the copy's memory | a second run |
|---|---|---|---|---|---|
| Prometheus 2.42 | a day of 20 targets with 1,000 series | 57 million | 6 s | 163 MB | 1 s |
| VictoriaMetrics 1.79 | the same | 57 million | 21 s | 149 MB | 8 s |
| VictoriaMetrics 1.79 | three years of 4 targets with 8 series | 50 million | 53 s | 118 MB | 26 s |

## Where the faults were checked

The simulation's long run is described in [the journal](simulation.md). The runs of `lacuna check`
had TLS and tokens. A storm and the query mix from `lacuna bench` ran through every fault.
[The journal](promises-checked.md#checked-again-at-5a1dacd) has the latest results, and what is still open:

| setting | faults |
|---|---|
| six virtual machines of four cores, a node on each. The check, the sources of up to 20,000 machines and the askers each have a host, 20 ms of round trip away | every row that names the check, but for the 300 hosts and the expiry of a day. The slow disk does 20 operations a second, `fsfreeze` hangs one, 5% and 30% of packets are lost, and clocks are set 4 minutes and 20 hours wrong. No fsync failed but on a full disk, and no file was cut short |
| three of two cores, on the first version's folders, with the check's own load | six losses of power during the conversion |

[Earlier versions](fault-tests.md#the-last-runs) were also checked while days expired, and with faults aimed at the inventory's leader.
