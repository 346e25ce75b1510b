# `over` questions about relayed data, and across terms

**The problem.** [The wider benchmark](wider-benchmark.md) showed that the `over` mix costs 7 times as much about relayed streams as about plain ones, and 15 times as much once every machine has begun a term in the range.
Most real sites use a relay. Both kinds of source left the vector path for all their buckets.

Three nodes held 10,000 machines for eight days, on a Zen 5 at a load of 50 to 90. Two clusters took turns at the same 400 questions, three times, and every answer had the same bytes. Figures are processor ms. The plain mix took 6.0 to 7.3.

| the mix | before | after |
|---|---|---|
| every machine has a second term | 59.3, 53.5, 53.0 | 16.5, 13.4, 13.6 |
| relayed | 35.4, 32.5, 33.3 | 11.2, 9.7, 9.9 |
| every site's week on the hour, with terms | 419, 383, 430 | 85, 72, 70 |
| the same, relayed | 260, 238, 233 | 64, 56, 56 |

## Terms

A machine's terms count as one source in a bucket. So each such machine had its own row of exact buckets, filled one by one. But **only the bucket with the seam has two terms.**
All others are now folded like any source's, and the shared ones are set aside and joined at the end of the block (`scan/seams.go`). The tasks took machines in the order of their names, which scattered them over the files' pages. They now keep the inventory's order.

| option | verdict |
|---|---|
| Ordinary tasks for the terms, and one more for the seams | The seam's cell and the reports would come from two snapshots, and could disagree |
| Ordinary tasks that leave their halves of a seam with the group | It needs a lock and a second kind of delivery, and saves only the search for the terms |
| **One task has all terms of its machines, and sets the seams aside** | built |

What is left is twice the plain cost. Finding the terms takes 13%, on one goroutine. The benchmark declares both terms together, so their ids alternate, and each day's lanes go to every second column. That makes pouring twice as dear.

## Relayed streams

Each silence of a relay is a tail, and the stream has an interval. A bucket with a tail went three times through the general count, and then through three exact divisions. The source's holes were unpacked twice, and each of its buckets was visited.

Three changes landed together, and were not timed apart. In the profile before, their functions had these shares:

| change | share before | after |
|---|---|---|
| Tails alone are counted in one pass | 30% of 34 ms | 17% of 11 ms, and less once it returned no struct |
| A bucket's irregular lanes are listed, and added in floats together. Pauses of plain sources go that way too, in place of a call of the kernel for each | about 20% | 11% |
| The report takes the holes that the fold has unpacked, and buckets without a hole are passed over | about 25% | 3% |

What is left is 1.6 times the plain cost. Unpacking a tail takes five varints, which is 13%.

## Plain streams: no design found

The profile is flat: reading tiles has 37%, adding buckets 18%, and all outside the scan 35%. No function has over 5%.

| idea | why it was not built |
|---|---|
| Take the sources without a hole from running totals, since they share a divisor | 15% of a week's buckets have a hole, and at an offset each needs its own sum at both edges. A tile is decoded for all 64 lanes or for none, and nearly every tile has such a lane. Each mean is also rounded by itself, so the bits would change |
| Keep each hole's running sums for two hours around it | About 1 KB a hole, which is more than the readings take |
| Keep finished cells for whole hours | It helps one class, and there only the reductions that repeat: about 7% of the mix, for a cache that can be stale |

Unrounded floats cost 14 times as much. Their edges need every reading of the hour, at 5 ns each, and copying, checking and decoding those is 70%. That needs another format.
