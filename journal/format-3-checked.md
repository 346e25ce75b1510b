# Checking format 3

Format 3 and its scan replaced the store and its caches in a day. This check, by someone who wrote neither, looked for lost readings and wrong figures.
It found none in them. It did find a wrong claim of exactness on arm64, and a false promise about disk room.

## Two programs, the same facts

Two clusters of three processes got the same 6 to 18 million readings: 363 machines, 7 metrics, and 3 or 5 days with a change of the clocks.

| what varied | how |
|---|---|
| streams | periods from 1 ms to 36 h, jitter, intervals, no hold or one of up to 130 steps, limits that change and break |
| values | walks, decimals, floats, leaps at each width of a tile, −0, 5·10⁻³²⁴ and 1.7·10³⁰⁸ |
| facts | up to 900 gaps, pauses and epochs a source; terms, ends and retractions; lanes of over 170,000 readings |
| place | in one part, in late parts, and in the head |
| questions | every `over`, `then` and `across`, with odd and calendar steps; readings, availability and expressions |

The last release was a poor judge. It rounds as it adds, so 1 to 3% of its answers differed by over 10⁻⁹, and would have hidden a real fault.
The commit "Never let rounding decide a comparison" has exact sums and the old scan. Against that, **over 30,000 answers had the same bits,**
but for the last digits of a few availability reports. Wild values turn most bounds infinite, so most runs used tame ones, and some only regular gaps, which the fastest kernels need.

`lower_rises` and `upper_falls` were left out: they differ until the inventory has recorded a broken limit.

## Faults

| trial | result |
|---|---|
| an upgrade node by node under questions, with 25 kills of one node or all during the conversion | all 8,574,509 readings came back bit for bit |
| the same with 0.3, 1.5 and 5 MB free, and late writes | conversion paused, the status named the lack, and it ended once there was room. The same readings came back |
| 60 flipped bits in a running node's files, six times | 1,800 answers were as before, and the files were repaired |
| each byte of a part with shared jitter, just after a scan | never served, found by the scrub, and repaired |
| a power cut at each step of taking a peer's files in place of one's own | no fact was lost, though the peer lacked some |

The last two are now tests. The trade between two replicas with unreadable files was only read. A replica may name one day and be unable to read another too.
It then stays closed, and its peer's file is only set aside, so that costs time and no reading.

## Found

- **arm64 called rounded products exact.** Go fused `v-v`, where `v` is `a*b`, into the product's rest, so the test for an infinity passed. Switching the assembly off
  did not show this; qemu did. Listing the fused instructions of the arm64 program found further places where an expression's last digit could differ.
  Those that give values are mended. Some allowances for rounding are still fused. CI now tests the arithmetic under qemu.
- **Files can grow by over a third.** One archive went from 8.7 to 13.1 MB, and two others grew by about a tenth. The manual and the status now say so.
- **Memory, on nodes of 1 GiB.** With periods of 1 ms, some percentiles of `across=avg` are refused as over 255 MiB, which the last release answered. That came before format 3.
  So were three expressions that the commit above answers, at 259 to 279 MiB. One was only `count(m > 20)` at five instants. The cause is not known, and none was tried on nodes of 8 GiB.

A wrong guess: questions that took 15 and 33 s looked like slow paths. They took 0.3 s of processor time in both programs. Heavy questions have a low priority, and other programs had the cores.

Two subqueries that were refused for their points are now answered, since series are estimated more closely. A third such was accepted, and ran for over 100 s on crowded cores.

## The tests that changed

| test | as strict? |
|---|---|
| the widest heights | No: it went with the panes, but the kernels still rest on it. It is back, for both formats, and compares with plain runs |
| pages against their runs | Yes |
| the time of a last reading | It is looser, as the contract is. A source has one reading in a slot, so the slot decides |
| a long period's expiry, and a start's reads | Yes. The limits follow the format |
| those of stamps, caches, summaries and warmers | Their subject is gone. Those of changed limits and of a new machine remain under other names |
| amended sources, seed 5 | The test was wrong. No machine drew the label `gpu`, and an interval makes a stream look like a relay's sum, so the question was refused as the manual says. It now declares that they are no sums |
