# What one machine can say about the failures at full size

K20 to K23, K36 and K37 were seen on six machines, with 40,000 agents. After [wide questions got their share](backlog-starves-wide-questions.md), we ran the nearest
tests on ten cores: three nodes of one core each, with TLS, 4,000 machines and four days. Each figure is one run. Wide questions came at 40% of a capacity that
was measured just before, and that was too low in some runs. Ten small questions and ten live writes a second came beside them; **none of those failed in any run below**.

| | test | wide questions that failed, before | after |
|---|---|---|---|
| K20, K21, K37 | backlog of 300 sites and a crowd of handshakes, beside a dead node | 40 of 42 | 0 of 40 |
| K20 | that node returns during the storm | 8 of 52 | 0 of 50 |
| K22 | it is rebuilt from an empty disk; and the 10 s after that | 0 of 73 | 0 of 70 |
| K22 | all three again, with 0.6 GiB a node | not run | 0 of 155 |

The backlog paid for it: in the first test 12 million readings were saved in 20 s instead of 60, and 13,000 producers connected instead of 37,000.

With eight wide questions always in hand, 53 million readings of backlog were still saved in 12 s. With a crowd as well it was 17 million, and 5,300 handshakes.
The slowest small question then took 0.14 s. Backlog sent to one node alone failed no wide question at the others.

- **K20, K37: the cause that one machine shows is mended.** So is [K37's second half](crowd-at-the-limit-breaks-writes.md), as far as the limit on connections allows. Neither was run again at full size.
- **K21: not reproduced.** Live writes never waited long here, before or after, and no node lost its peers. That run had 980 hosts, distance and lost packets.
- **K22: not reproduced,** before or after. Its cause was blocks that miss the cache, on too few cores. Four days fit the cache, and making that work cheaper is no matter of turns.
- **K23: not reproduced.** At two to eight times the capacity, the excess got 429, and half the capacity was served as usual two seconds later. [A few questions wait too long.](overload-keeps-some-questions-waiting.md) The askers were scripts, so this says nothing of the Go client's handshakes.
- **K36: hardly reproduced.** In twenty spells of overload with shuns counted, a sound node was shunned once, and no question failed in that spell. Most shuns came earlier, while caches were cold. Nothing was changed. Refusing most weekly questions at twice the capacity is the design: the costliest go first.

## Nearer to full size

We then ran six nodes of three cores with 40,000 machines, 45 days of one metric and 30 of four, and a `GOMEMLIMIT` of 2,500 MiB, which is about the same memory for each reading as at full size.
150 level questions a second began after two seconds of warm-up, during a storm, and a node was killed. Old and new ran in turn on one host of 32 cores. The file cache was not limited, and the links were loopback.

| | f8b9c46 | 3c7cd51 |
|---|---|---|
| questions that failed, of about 4,500 | 0, 0, 0 | 0, 0, 0 |
| p99 of one site or machine, ms | 79, 73, 210 | 50, 69, 46 |
| p99 of every site, hourly, a week, ms | 1,187, 510, 1,144 | 889, 1,376, 1,113 |
| p99 of a live write, ms | 35, 32, 47 | 33, 38, 36 |

So that does not show K20 to K23 on either program, and says nothing of whether they are mended. The host held f8b9c46's first and third runs up more than the others.

**K22's cause does show at a small size, once the rate is set by the warm capacity.** Weekly totals by site cost about four times as much from cold caches. `cold-caches-refuse-questions` restarts three nodes of one core,
and asks at half of what they had just answered: 119 of 3,283 and 48 of 1,200 got 429, and none of 1,407 without the restart. It stays open. The cores are truly short for those seconds,
so the remedies are cheaper decoding or a cache that outlasts a restart, and both are work on speed.
