# Building format 3's bytes

[The design](format-3.md) left 0.588 bytes a reading for the five simulated metrics, with a limit of 0.60, and had never been written or read as a whole.
This entry says what changed when it was. [The manual](../docs/internals/format-3.md) has the result.

Times are from a Zen 5 with a load of 40 to 70 on 32 cores. Repeats differed by up to a third. Those in tables are medians of three alternating runs, and the others are single runs.

```sh
go test ./internal/store/dayfile -run - -bench Bytes -machines 40000
go test ./internal/store/dayfile -run - -bench 'Write|Read|Audit|Contents'
go test ./internal/store -run - -bench 'Write$'
```

## What it costs

A day of 40,000 machines, in the simulator's uneven sites, takes **0.559 bytes a reading**. Format 2 takes 0.455.

| tiles | figures | totals | numbers | presence | jitter | chains | heads |
|---|---|---|---|---|---|---|---|
| 0.448 | 0.049 | 0.021 | 0.011 | 0.009 | 0.008 | 0.007 | 0.005 |

A sample of the parts that three nodes wrote for 10,000 machines and 90 days took 0.589. Its groups had 151,000 readings on average, against about 330,000 in a whole day of a slice.

Each pair below is format 2 and format 3, for the encoders alone, with 2,000 machines and one metric in a part, so no jitter is shared. The small parts have 1,000 machines and five metrics.

| | bytes a reading | ns a reading |
|---|---|---|
| `running_jobs` | 0.23; 0.37 | 4.4; 5.7 |
| `load` | 1.10; 1.22 | 7.2; 8.0 |
| `disk_free` | 0.42; 0.59 | 5.2; 6.6 |
| relayed jobs | 0.23; 0.43 | 5.6; 6.1 |
| unrounded floats | 8.98; 8.61 | 9.2; 15 |
| five relayed counters of 200 machines that all jitter | 2.41; 2.24 | 18; 30 |
| an hour of live readings | 0.69; 1.03 | 11; 14 |
| ten minutes | 1.75; 2.65 | 37; 48 |
| one minute | 11.8; 19.6 | 215; 297 |
| one late machine's day | 1.27; 0.95 | 7.8; 10 |

So the encoder is slower, above all where it adds floats exactly, once by lane and once by slot. From applying facts to the flushed file, the five metrics took 8.1 s of processor time, and 8.7 in the last release:
11 to 15 ns a reading, against 11 to 18.

| one machine's raw day, µs | `running_jobs` | `load` | `disk_free` | floats |
|---|---|---|---|---|
| format 2, from its cache, with opening a reader | 78 | 109 | 99 | 37 |
| format 2, from the file | 702 | 889 | 641 | 2,480 |
| format 3, from the file, in three reads | 29 | 44 | 31 | 39 |

At a calmer time the first row was 37, 49, 39 and 18, and the last about 23 to 33. So floats can be slower than they were from the cache.

Opening a group reads nothing, and reading its records allocates nothing, unless a sum is tiny or huge. A head takes 0.4 µs, since neighbours come in one read. The hours, the presence, 24 areas, a day's levels or the chains take one read each, and 1.3 to 5 µs.
An audit takes 11 to 14 ns a reading, 28 for relayed ones and 40 for floats.

**A group's entry keeps 141 bytes of heap.** That is 61 MB for 48 shards × 90 days × 5 metrics × 20 groups. Equal lists of members are interned, so scattered machine ids cost a slice 1 KB once, and not in each of its 450 entries.

## What changed

| change | why | gain | cost |
|---|---|---|---|
| A record is of one page, and a page's tiles lie together. Eight lanes of columns share a record | One machine would have read all 256 lanes: 790 KB of `load`, and 5.9 MB of floats | It reads about 200 KB of either. The first layout was not built | about 0.002 bytes |
| A machine's metrics share their jitter | Jitter was 0.04 bytes with a twentieth of the machines jittering, so 0.8 where all do, as behind a relay | 0.582 → 0.552 | A second read. Damage to one record fails up to a group of each metric |
| Totals are each hour's least level and a code for each slot, in place of changes and patches | The kernels for codes were there already, and nothing need be added up from the hour's start | no patches | 0.021 bytes in all |
| Each tile chooses its form | Ten live rows of a dense group took 60 | | |
| Tiles may have two bytes for each change | A counter that rose by about a thousand took a patch for every reading: 3.2 bytes | about 2.5 | Their totals by class are scalar |
| A group of one block begins at its first reading | A flush had masks for the empty rows since the full hour | ten minutes: 2.83 → 2.34 | |
| Fewer than four lanes are columns | A tile has a byte of mask for each row, however few its lanes | | |
| Sums that fit 24 bytes keep the bytes that differ, at one width | Parsing varints was over half of a day's levels of floats | 138 → 60 µs, and their totals 0.152 → 0.116 bytes | |
| A kernel takes one lane from a tile | That was a third of a raw day | 33 → 23 µs | It needs BMI2 |
| The writer turns a lane into heights as soon as it has it | It passed six times over 8 bytes of each reading, and a group's 12 MB fit no cache | 9.5 → 8.1 s for the five metrics | |
| A record of presence | Counting stored readings from heads and chains was a quarter of the wide level questions | one read, and no pass over the chains | 0.009 bytes; ten minutes 2.34 → 2.65, though edges went |

Shared jitter is found by the SHA-256 of its coded bytes, for the same machine. A copied group takes its shared records along, so salvage and merges need not know of them.

## Settled figures lost

The design stored what lies between chains, with a digest of holds and limits, and each lane's edges to put midnights right. They were built in "Write and read the groups of format 3", and read in "Try reading settled figures beside the timelines' holes".
Merely reading them, with the census that reports still needed, took 41% of the profile of an hourly week and 36% for 90 days. The whole pass over the timelines' holes, which gives cells, bounds and reports, took 13% and 18%.

"Store which lanes are present, and no settled figures" deletes them. That also spared a fifth of the writer's time, 60 bytes of each entry, and every rule about stale declarations. The wrong guess was to compare them only with chains.

## What the tests found

- Random cohorts have periods from 1 ms to days, leads, jitter, epochs, marks, ends, −0, and tiny and huge values. They come back bit for bit, pass the audit, and are copied to equal bytes.
- Each byte of a sample part is flipped in turn, and the part is cut at each. All give an error.
- Records are also changed with their checksums put right, and then read, audited and scanned. That found a division by a factor of 0. Such a record may still give a wrong figure, since only an audit compares figures with facts.
