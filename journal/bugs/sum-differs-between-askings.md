# The last digits of a sum differ between askings

**Found by** an outside test of questions at f8b9c46. It stayed open until [sums became exact](../exact-sums.md).

**How it showed.** A complete hour of unrounded values was 39240.31437625569 and then 39240.314376255694. Whole numbers are not affected.

**Cause.** Floats are added in an order that depends on which task and replica finishes first, on which totals are cached, and on how
each replica has filed the readings. A fixed order of shards ends only the first.

**What I tried.** Only exact sums have no order. The tiles' vector loops and the cached totals all round as they go, so an exact sum
must come from the readings. I built the first half: every source took the path of huge values, so `over` summed each source's bucket
exactly in a `big.Float`, and levels went reading by reading. Processor time, from `BenchmarkQuestions` with 1,000 machines on a
shared machine of 32 cores, two askings each for the trial:

| question | as it is | from the readings |
|---|---|---|
| `week/offset` | 8.0 ms | 6,571 ms |
| `site/83s` | 4.0 ms | 1,423 ms |
| `level/week/offset` | 3.9 ms | 145 ms |
| `level/site/83s` | 1.9 ms | 16 ms |
| `level/week/label-max` | 11 ms | 240 ms |

The first two decode a block anew for each bucket, and could be made about as quick as the levels. Those have no exact arithmetic yet,
so 8 to 37 times is the least that this way costs. And the figures still moved, since cells, curves and their messages would each need
an exact form too. I did not keep it.

Rounding the result to fewer digits would make a move rarer, but not end it, and would change figures that are exact today.

**A second attempt.** The [recount of cells that cancel](moderate-terms-cancel.md) has exact cells, curves and messages. I had it take every
complete cell, and the script then held twice in two runs. But `level/site/83s` took 42 ms of processor time for 2.3, and
`level/site/83s-max` 54 ms for 1.1, with a second round trip for each question. An answer with a hole in every cell gained nothing, since only a
complete cell is sure to be the same at the second asking, and its bounds would still move. So every ordinary question would cost twenty to fifty
times as much, and the bug would remain. I did not keep it. Recounting only small questions would hide the script's case and no more.

The recount has since become [quicker for windows that overlap](recount-limit-leaves-bounds.md). It still reads every reading, at 5 to 14 times the time of a plain
total in those runs, and still cannot serve an incomplete cell. So I did not try again.

**A way that is left.** Sums in two or three fixed bands of magnitude are exact in any order, and could run in vectors. Every kernel, the
totals and the messages would have to carry them.
