# All checks in 15 minutes on two cores

Two cores give 30 processor-minutes, and tests of clusters leave some idle. From a cold build cache the checks had grown to about 36.
These are seconds of user and system time, single runs on a busy virtual machine, so good to about a fifth.

| step | before | after | by |
|---|---|---|---|
| compile the program | 225 | 176 | `-dwarf=false`, and a higher `GOGC` for the compiler |
| compile and link the tests | 234 | 204 | the same |
| compile for the race detector | 293 | 195 | the same |
| build the linter | 192 | 154 | the same |
| `go vet` under `go test` | about 30 | 0 | the linter runs it already |
| the simulation, the store, the queries | 208 | 158 | `GOGC=400` |
| the comparison with other stores | 44 | 35 | one reference cluster, not one for each store |
| packages that also run under the race detector | about 40 | 0 | they run once |

The guess was that slow tests were the trouble, but compiling is over half. Much of that is our own packages again: a package
whose tests are internal and start a node has everything between it and the node compiled anew.

Lint and the compiling for the race detector now run at the lowest priority while the tests wait. Running four packages at once
would also fill the cores, but a starved node misses its leases.

| not taken | why |
|---|---|
| no inlining for the race detector, no optimising for the linter | 10% and 4% of those steps, and they then run slower |
| temporary files in memory | It halves the tests of backups, but syncs would take no time in the fault tests. |
| a packaged linter | It saves 150 s, but was an older version, with false findings. |
| fewer seeds | weaker |

A whole run from a cold cache then took 27.8 processor-minutes, and 16 minutes on two cores that it shared with other work, at a load of 60 to 85
on 32. So the limit is not shown to hold, and there is little room. An idle machine was not measured.

On two cores that nothing else used, a cold run at 6aa01ac took 12.4 minutes, and **failed** in its last step. The race detector's packages and the scripts then ran side by side,
and in `p5-never-silently-wrong` two starved nodes elected no leader within 5 s of a cut, so a declaration got 503. Alone, that step takes 0.3 s, and the scripts passed eight times
of eight on two cores each. The two now run in turn, which adds about a minute. The cause beneath is left: Raft's timeouts are a fixed 400 ms, and do not grow when a node is starved.
