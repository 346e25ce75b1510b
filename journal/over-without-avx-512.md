# `over` questions without AVX-512

From "Digest the lanes with holes in one kernel" to "Drop the prefetch of buckets". It follows [in-place.md](in-place.md).

## The problem

On three nodes with 20,000 machines the `over` mix took 28.5 ms, against a "must" of 16.5. The aim was to halve each class. **It was missed: the mix gained about a ninth.**

The names of the kernels in that run's profile showed that its processor had no AVX-512. Three of the earlier gains need it: rows, checksums and means. So the work went into the paths for AVX2.

Times are processor ms on a Zen 5, at a load of 30 to 250 on 32 cores. Repeats differed by a tenth, so each pair ran at once on the same cores. A difference under 3% means little.

```sh
GODEBUG=cpu.avx512bw=off,cpu.avx512vpclmulqdq=off GOMAXPROCS=4 go test ./internal/query -run - -bench 'Mix$' -benchtime 1x \
  -args -mix over -machines 20000 -days 80 -questions 3000 -dir DIR
```

| | light | a site's week | on the hour | at an offset | labels | all days | the mix |
|---|---|---|---|---|---|---|---|
| AVX2, before | 1.89 | 6.3 | 94 | 178 | 31.1 | 219 | 22.4 |
| AVX2, after | 1.79 | 5.8 | 83 | 151 | 30.7 | 195 | **19.9** |
| AVX-512, before | 1.63 | 5.2 | 72 | 121 | 28.2 | 207 | 17.7 |
| AVX-512, after | 1.69 | 4.7 | 67 | 115 | 27.7 | 194 | **16.9** |

"After" also has "Read cached bytes without locking the descriptor".

## What each change gained

| change | gain with AVX2 | cost |
|---|---|---|
| Lanes with holes go one at a time, with the figure and both bounds in one vector. Nothing is compacted or reduced across lanes, and every reduction uses it | on the hour 106 → 99; the mix 23.6 → 22.7 | a kernel and its twin |
| Rows of 16 bits. Patches go among the changes, so none is cleared afterwards. One call tallies a bucket with the two rows that its edges cut, where three did | at an offset 181 → 163 (16 days). With AVX-512, nothing | a second kind of row in the walk |
| Checksums of three thirds side by side | 900 bytes in 32 ns for 80; from 5% of the mix to 3.6% | a second kernel |
| `last` pours whole rows, and decodes no tile where a checkpoint is the row. A cell's first sum is added to 0, since a copy stalled | with the checksums, the mix 21.9 → 21.1 | a kernel and its twin |
| `last` fetches the tile before each edge, not all tiles from four edges on. Lanes are found four at a time, and poured without masks | about 1.5% by the profile, and nothing in the totals | a constant less |

In a sample of 5,500 decoded tiles, 65% had heights of up to 8 bits, and 88% of up to 16. Three quarters were sparse, with about 13 patches, and a fifth dense.

## What lost

| idea | result |
|---|---|
| Cutting means into exact parts in the pass that divides ("Drop the cut while dividing") | complete lanes took 4.4% of the mix for 4.2% |
| Prefetching a table's next bucket ("Drop the prefetch of buckets") | on the hour, 82.1 for 81.8 |
| Tables half as large, or three times as large | 19.7 for 18.6, and 20.3 for 20.6 |
| Filling a route's legs in place, and bounding bases by their bits | no change in the profile |
| Dropping the AVX-512 kernel for means | 3 to 5% slower on the hour and for light questions, so it stays |
| Rows of 8 bits | Not built. Spreading the changes, the largest part, would hardly shrink. By count it gains 1.3% |

## Why it is not half

| a week of all sites, by `over` | `across=count` | `count` | `sum` | `avg` | `min`, `max` | `last` |
|---|---|---|---|---|---|---|
| on the hour | 60 | 70 | 70 | 79 | 77 | 139 |
| at an offset | 76 | 73 | 159 | 154 | 202 | 182 |

**A question that reads no value at all takes 60 ms**, which is 3 µs a source. On the hour, cells are 23%, reports and their text 14%, reads 10%, figures and pouring 10%, irregular sources 7%, rounding 6%, and heads 3 to 6%.
At an offset, the tiles that are not needed lie between those that are, and cost less to read than to skip. Over all days, reads are 30%.

## Wrong guesses

- **That the table was the waste.** Clearing it, pouring into it and counting it are 3% of the mix together. Fusing the sweep with the cells could not gain more, and was not built.
- **That halving the width would halve the rows.** Reads, checksums and spreading do not depend on it, and are most of a tile's cost.

No kernel is now above 4% of the mix. System calls for reads are 11%.
