# The cost of the fixes

Commits f8b9c46 (before) and 15bab84 (after) ran in turn, three times each with no untimed run, on one virtual machine of 32 AMD EPYC
cores. Nothing else ran in it, but its host had other tenants. Commits after 15bab84 were not measured.

```sh
go build -o lacuna ./cmd/lacuna
d=$(mktemp -d)
GOMEMLIMIT=6400MiB ./lacuna bench --nodes 6 --cpus 0-23 --machines 40000 --days 90 --other-days 7 --json --runs kill \
    --mix over --rate 200 --warmup 30s --duration 20s --data $d
rm -rf $d
```

These are all the runs, in order. Waits are p99 in milliseconds, and misses are bold. The last two rows cover the whole command, loading included.

| | goal | 1, before | 2, after | 3, before | 4, after | 5, before | 6, after |
|---|---|---|---|---|---|---|---|
| light | 20 | 16.3 | **39.3** | **29.8** | 17.7 | **1,252.7** | **36.2** |
| site-week | 30 | 27.0 | **76.7** | **49.2** | **33.7** | **1,380.6** | **52.7** |
| week-hourly | 100 | 48.0 | **193.7** | **120.8** | 87.7 | **∞** | **165.4** |
| week-offset | 150 | 100.0 | **341.0** | **243.0** | **185.5** | **∞** | **287.8** |
| labels | 75 | 64.3 | **129.0** | **86.2** | 61.9 | **∞** | **107.6** |
| everything | 300 | **304.1** | **436.1** | 291.2 | **583.8** | **∞** | **362.8** |
| live write, saved | 50 | 13.6 | **71.8** | 46.2 | 14.8 | **1,187.5** | **54.9** |
| saved and visible | 50 | 17.9 | **80.8** | **52.2** | 19.9 | **1,542.1** | **73.1** |
| the same, smallest sites | 50 | 20.0 | **94.4** | 47.1 | 18.0 | **1,391.9** | **56.2** |
| longest stall | 250 | 124 | 160 | 172 | 154 | **2,077** | 214 |
| worst ten seconds, times the goal | 3 | 1.3 | **3.1** | 2.4 | 1.9 | **∞** | 2.6 |
| failed node, start to ready, s | 3 | 0.9 | 0.9 | 0.8 | 0.8 | 1.8 | 0.8 |
| failed | 0 | 0 | 0 | 0 | 0 | **256** | 0 |
| wrong | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| cores in use | 24 | 9.4 | 11.0 | 10.5 | 8.9 | 11.5 | 10.7 |
| memory, GiB | | 35.8 | 35.8 | 35.8 | 35.8 | 35.8 | 35.8 |
| processor time, s | | 2,842 | 2,864 | 2,918 | 2,472 | 3,130 | 2,897 |
| time spent waiting for the host's processors, s | | 56 | 1,312 | 1,351 | 40 | 4,204 | 1,318 |

The two commits' ranges overlap in every row, so these runs show neither a gain nor a loss. No checked answer was wrong.

Nor do they show that the fixes are free. Only runs 1 and 4 had a quiet host, and the waits largely follow the host's load. The ranges of
f8b9c46 are wide because of run 5, which the host held up most; the five failures kept from its output were refusals with 429.
Between runs under a like load (1 against 4, and 3 against 2 and 6), 15bab84 had the longer p99 in most classes. That is too few
runs to tell a cost from chance. A series on a quiet host would settle it.
