# Exact sums

Commits "Add a number type that sums readings without rounding", "Add readings up exactly, and round once", and the four after those.

## The problem

A complete hour of unrounded loads was 39240.31437625569 at one asking and 39240.314376255694 at the next. Replicas cut the same facts into
different parts, tasks end in any order, and totals may be cached or not. So bounds could move outwards. Terms that cancel needed slack, a second
round trip and a recount, about 1,800 lines. That second trip also failed once the plan's inventory was 256 revisions old. Expressions had to guess from a
total's digits whether it had been rounded, and allowed 4·10⁻¹² of it: ±37 for totals of 5·10¹².

## What a reading counts as

Files keep most readings as integers with some decimal places, and the head keeps their float64. Adding floats exactly is therefore not enough: 0.1 in
a tile is not 0.1 in the head. In a small model of 2,000 totals, two replicas differed in 1,712 with floats, in 321 with exact binary addition, and in none with decimals.

So a reading is its short decimal if it has one (14 places, digits below 2⁵¹), and else its binary value. That depends on the value alone, since no two short decimals
share a float64. The limit is the one that the writer of rows already had, so no file changes.

| the sum is | verdict |
|---|---|
| floats, in a fixed order | no: the order within a replica follows its parts |
| everything recounted from the readings | [8 to 50 times the time](bugs/sum-differs-between-askings.md), and no help for incomplete cells |
| a whole number of 10⁻¹⁸, the nearest for other values | no: tiny readings vanish, and huge ones need a second type |
| 128 bits | a unit that divides both 10⁻¹⁴ and the last digit of a float near 1 leaves room up to 2⁴² only |
| `big.Float` throughout | an allocation for each addition: 100 to 500 ns a term, measured on the values that still take that way |
| **192 bits of 2⁻⁶⁴·10⁻¹⁴, and a `big.Float` for what does not fit** | 32 bytes, passed in registers. The pointer is nil from about 10⁻⁸ to 10²⁴ |

The `big.Float` is never changed, so a sum is a plain value and cells can still be copied.

## Keeping the kernels

A table of 32-byte sums would have needed every kernel anew, and a wide division for each mean. But floats add whole numbers below 2⁵³ without rounding. So a column (`vector.Sums`)
keeps floats that count units of one decimal place, with a bound on their size, and the tiles' kernels run as before, less their division. A term that does not
fit goes to an exact sum beside the column. The same column serves tables, slots, curves and the packing of totals.

That packing used to snap a sum to a near decimal. It now packs the units, which loses nothing.

## Where something is rounded twice

| figure | choice |
|---|---|
| a machine's mean, with `over=avg` | **Rounded first,** and then added exactly. An exact sum of means needs a list of denominators in every cell, summary and message. It is the one figure that the recount got right and this does not: ⅓ + ⅔ − 1 is −6·10⁻¹⁷ |
| a group's mean at an instant, under `then=avg` | I rounded it first, too. A run against the last release showed 0 for a true 0.0167, where instants of ±10¹⁷ cancel. Instants meet in one place, so that keeps a sum for each denominator (`exact.Fractions`) |
| a peak or a percentile of a sum | each instant is rounded. Rounding keeps order, so that is the true figure rounded once |
| a counter's resets in a gist | floats, as in Prometheus, but now one by one in the order of time, and not run by run |

## What it costs

`BenchmarkTotal`, in ns a reading, on a busy machine (a load of 30 to 50 on 32 cores):

| way | integers | decimals | unrounded floats | tiny or huge |
|---|---|---|---|---|
| floats, rounding | 0.3 | 0.3 | 0.3 | 0.3 |
| digits at the places of the reading before, else one by one. This stays for processors without AVX2 | 1.4 | 2.5 | 22 | 500 |
| both kinds of fraction, without branches, in Go ("Try splitting readings into parts without branches") | 1.4 | 10.5 | 15 | 700 |
| **the same in AVX2** | 2 | 2 | 2 | 400 to 550 |

I had blamed the 22 ns on branches, since a quarter of all random floats happen to be short decimals. Removing them gained little. The work is simply long, and only vectors helped.

`BenchmarkQuestions` with 2,000 machines, in processor ms before and after. Each is the best of two or three runs, which differed by up to a third.

| question | integers | decimals | bytes, near 10¹² | unrounded floats |
|---|---|---|---|---|
| `week/summary` | 1.5 → 2.8 | 1.8 → 2.0 | 1.6 → 2.7 | 1.6 → 2.6 |
| `week/offset` | 9.2 → 12.5 | 10.8 → 12.7 | 13 → 15 | 66 → 206 |
| `week/by-label` | 7.6 → 13.2 | 7.6 → 12.2 | 7.8 → 13.4 | 56 → 174 |
| `site/83s` | 3.5 → 5.2 | 2.9 → 4.4 | 3.4 → 4.4 | 8.8 → 66 |
| `all/days` | 4.4 → 5.0 | 4.6 → 5.0 | 4.7 → 9.7 | 7.8 → 14 |
| `level/week/offset` | 3.9 → 4.4 | 3.7 → 4.3 | 3.7 → 4.3 | 4.1 → 20 |
| `level/week/max` | 4.2 → 4.0 | 4.2 → 4.5 | 3.7 → 3.9 | 4.8 → 37 |
| `level/week/by-label` | 13.6 → 15.9 | 16.7 → 19.0 | 15 → 19 | 84 → 224 |

Over all 40 questions, levels take about 1.1 times as long for integers and decimals, and `over` about 1.3 times. What is left there is spread thin: a cell has 240 bytes for 112.
Unrounded floats take 1 to 10 times as long. The vector kernel brought `week/offset` down from 922 ms, and `all/odd` from 2,159 to 216.

## What the next file format should hold

- **An exact sum for each loose block and hour** (`Sum.Append`). Today's directory has a rounded one, so a sum over unrounded floats must load every block: a first `all/days` takes 93 ms for 11.
- **Totals of unrounded floats at a fixed width.** They are listed in the variable encoding, which is why their peaks take eight times as long, and deriving them twelve times.
- **The places and the largest size of each block,** which decide whether floats can add it. They are now worked out when a page is opened.

## Expressions

A finished cell tells an expression on which sides its bounds were rounded, in a byte. That follows from the facts alone, so it is the same by every path. Two other ways lost:

- Allowing a last digit on every total gives 5 − 5 bounds that differ.
- Having replicas round the bounds outwards needs no byte, but shows 0.29999999999999993 as the lower bound of 0.3.

The direction matters. An exact lower bound that is followed by one rounded down to the same float must not fall. A mean or a peak in an incomplete cell always counts as
rounded, for the same reason.

A point keeps its allowance in 16 bits, rounded up, so it overshot the threshold of a clamp: 10.25 for 10.3. Exact allowances would make every point half as large again. Instead the bound
moves to the threshold where the allowance reaches it, and the point then has no one value.

## Beside the last release

Until the third set of features is on, nodes exchange that release's floats and slack (`query/rounded`). Its nodes may ask for a recount. The choices for a new node:

| reply | result |
|---|---|
| keep the recount | most of what was to be deleted |
| its exact sums, as that release's terms | wrong: 0.1 counts as a decimal here and as binary there, so flows that cancel leave 10⁻¹⁷ in a cell called exact |
| a refusal | 413 for each cell that has cancelled |
| **fail if the asker has the shard itself, and else a sum beyond float64** | the asker recounts by itself, or keeps its first bounds, which are true |

With six nodes upgraded one by one, 128 questions about cancelling, huge and unrounded values were put to every node at four stages. None was refused, and every bound held. A fifth
of the cells had bounds that differed while both programs ran. Terms that cancel within a `min` or `max` level still got 503, which [the check](exact-sums-checked.md) mended.

**Those bounds were a fault after all.** The last release's checker rejects a complete cell whose bounds differ, and now and then it met one: 0 within ±8.5·10⁻¹², for a machine that
had a negative reading elsewhere. An old replica adds such slack freely, since its own asker would recount. A new asker now puts the whole question again by a method that only new nodes have, with exact sums.
That is 70 lines, against the recount's several hundred. The bounds still differ where all of a shard's reachable replicas are old.
