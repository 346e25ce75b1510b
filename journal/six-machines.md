# This version beside the first, on six machines

Six virtual machines of four AMD EPYC cores, with TLS and `GOMEMLIMIT=6400MiB`, and two of eight cores to ask. Their traffic goes through tunnels, so a node gets under three
of its cores. The archive had 90 days of `running_jobs` and a week of the others. Each run began 65 s after the nodes started, and was 40 s of `lacuna bench --json` with its paced backlog.
The two versions took turns on the same machines, each with its own data. [All 90 days of every metric](full-size.md) came later.

## 100 questions a second, no failure

p99 in milliseconds, in the order of the runs. The cores are the six processes', over 15 s, with the backlog.

| | ff3dba6, `over` | 97a317e, `over` | 97a317e, levels |
|---|---|---|---|
| `light` | 69, 64, 59 | 44, 51, 41 | 47, 59, 49 |
| `site-week` | 204, 214, 205 | 157, 208, 158 | 175, 158, 117 |
| `week-hourly` | 317, 333, 336 | 214, 227, 188 | 223, 259, 251 |
| `week-offset` | 923, 838, 680 | 511, 435, 514 | 306, 326, 259 |
| `labels` | 264, 311, 260 | 174, 228, 182 | 250, 1,370, 906 |
| `everything` | 1,558, 1,099, 1,060 | 694, 646, 581 | 516, 637, 377 |
| saved and visible | 103, 76, 68 | 56, 54, 44 | 67, 81, 57 |
| cores | 10.7, 11.2, 11.0 | 8.7, 7.2, 7.9 | 10.7, 7.9, 6.7 |
| answers that the judge rejected | 0, 0, 0 | 0, 0, 3 | 0, 1, 1 |

**A node was meant to die in each run, and none did.** A variable in the script that killed it was overwritten. That came out only afterwards, from the logs.

**The five rejected answers all lacked readings from the same three minutes,** which lay between the backlogs of two runs. For one, `/v1/readings` after a restart gave the same 112,838 readings as the answer.
The four that it lacked were one machine's, from exactly where one run's partition began to where the next one's did, and were reported as a gap. That is [the benchmark's fault with short runs](measuring.md), which this build still had. That they were never sent is
inferred, since nothing recorded the writes. The runs below have the fix, and no rejected answer.

## Faster

| run | commit | result |
|---|---|---|
| levels, 150 a second, twice, for 20 s | while [the cache](cache.md) was tuned | none failed; `light` 54 and 85, `week-offset` 246 and 517, `labels` 821 and 719 |
| `over`, 150, likewise | the same | none failed; `light` 53 and 78, `week-offset` 607 and 902 |
| levels, 200 | d009e5e | 4 timeouts, all a floor, peak or percentile for each machine over weeks, which [is walked](totals.md); `light` 98; 15.6 cores |
| `over`, 150 | the same | **collapsed after 7 s**: 1,129 of 6,024 questions and a third of the writes failed |

The collapse is not explained. The nodes used 11.6 cores when it began, logged nothing and refused nothing, and most failed writes never reached them. They served 12,000 handshakes. That points at the asking machine or its tunnel, and then at a
client that opens a connection for each waiting request. It was not run again.

## With a node killed

Two last runs at 100 a second, on fd9b0b3, with the script mended. The node was killed 10 and 24 s into them.

| mix | result |
|---|---|
| levels | nothing failed, and no answer was wrong. p99 in the order above: 68, 201, 398, 390, 1,474, 1,238 and 117. The longest stall was 228 ms |
| `over` | spoilt: it began late, and the script restarted all nodes for the next run after 33 s. The failures that it listed date from then. No answer was wrong |
