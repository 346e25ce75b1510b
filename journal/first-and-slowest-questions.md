# The first questions, and the slowest

The aim was to find work that a level question need not do at all. **For the mean question that failed: the mix gained 4 to 5%.** What was found lies in the first questions after a start, and in a few that take seconds.
Format 3 did not change.

Unless it says otherwise, a figure is processor ms on three real nodes with 10,000 machines and 90 days, with AVX-512 off, on a host with a load of 50 to 90. Two clusters on the same files took the same questions in turn.
All their answers had the same checksums. Gains of under 3% are rough.

| | a6dbb67c | after | roofline at this width |
|---|---|---|---|
| small | 1.32 | 1.36 | 0.4 |
| every site, on the hour: means; peaks and p95 | 18.2; 27.6 | 18.4; 25.0 | 4 |
| at an offset | 21.7; 30.8 | 20.7; 27.0 | 4.5 |
| labels | 13.7; 48.4 | 13.5; 38.7 | 4 |
| 90 days | 41; 142 | 39; 136 | 7 |
| **the mix,** three sets of 10,000 | 6.19, 6.53, 6.10 | 5.90, 6.29, 5.78 | 1.1 |

The roofline is [the earlier one](headline-three-times.md), with its wide classes halved. Voids, waits, the ledger and sealing had cost the mix about 1%: e7022668 took 6.14, 5.97 and 6.37 beside 6.22, 6.12 and 6.39.
Means over 90 days had lost 18% in the one set that showed them. They were then back within 1 to 4%.

## Why the mean did not move

A week at an offset spends 18% on holes, 21% on the files' groups, 10% on cells, 14% on JSON and its socket, and 6% on waking threads. Each of those is five or more things.

| not built | my estimate of its gain to the mix |
|---|---|
| totals and presence in records of an hour, so that an edge reads less | 2% |
| figures of gaps in the files. Reports still visit each timeline, and late parts fill gaps | 3% |
| totals for each 32 lanes. They serve racks and no other label, and would take about 0.60 bytes a reading | 2% |
| panes in integers, in place of exact sums | 2 to 3% |

## One question was the unknown cause

One set of 500 questions had [once taken 21 ms each](headline-three-times.md), and now did so again: 16.2 beside 10.2, with 20,000 machines and 56 days. The set has the p95 of each of 14,000 machines over nearly all history.
In a storm such questions took 2.7 to 4.4 s of the workers. The same seed draws other questions at another hour, which is why it had not been found again.

| change | 45 days of the machines of one tier |
|---|---|
| before | `running_jobs` 730, `free_cpus` 780 to 1,030 |
| A lane with under 256 heights in a day is only counted by height. Hours are dropped in integers | no gain |
| Those counts in a kernel that loads six heights before it adds any, and equal levels joined across days | **420 to 440; 470 to 560** |
| Narrowing the slots after every third pass, for `load` ("Count a machine's small integers by height, and try narrowing a percentile's slots") | 32% of the profile, as before. Taken back |

The first loop took about 1.5 ns a reading. That fits [the guess](whole-slices.md#what-i-learned) that a load here waits for the addresses of earlier stores. Decimals, disk sizes and short buckets gain nothing.

## Turns were counted, not timed

A storm at 320 a second logged each scan's wait and tasks. Of the 36 slowest weeks, 22 stood behind two such percentiles, whose tasks took up to 190 ms. A cheap job passes a dear one, but the oldest has every other turn.
So a week got 2 ms of a core, and then lost it for 90.

| option | verdict |
|---|---|
| smaller tasks | fewer lanes than a page take as long as a page |
| call a task long by its estimate | no estimate knows of the disk: questions by label took up to 40 times theirs |
| **a job whose tasks have averaged over 10 ms lets others run beside it** | chosen. The long ones lose up to half their cores meanwhile. Its first tasks still hold theirs |

| p99 ms, one storm each, on an idle Zen 3 with 20,000 machines, 56 days and 6 GiB | small | on the hour | at an offset | labels | all days |
|---|---|---|---|---|---|
| before | 13.9 | 102 | 87 | 152 | 161 |
| with that, the percentiles above, and a guided build | 17.5 | 75 | 83 | 119 | 166 |

The second storm drew none of the worst percentiles, so this proves little. **[With 90 days](headline-at-last.md) no gain showed, and the longest questions waited longer.** A test in virtual time shows the rule itself. Half of the slowest questions by label now read a stand-in's disk, and most others are peaks of cut slices.

## A restart cost fresh memory

I expected mappings and contents. But half of what the first 500 questions took extra was the kernel clearing huge pages for the heap, while their buffers filled. Later sets still paid up to 12% for that.

| change | what it spares |
|---|---|
| One collection once the shards are open, so that questions reuse the start's garbage | all faults fell from 19% of the first set to 7% |
| A cached part is mapped and trusted after one `mincore`, and its contents are read | 5% in system calls, and 2% in contents. A warm start reads ahead for 0.25 s, and not 0.1 |
| Percentiles and sent curves borrow their memory, and a worker outlives a large reply | those were 30% of all that questions allocated, and more with the workers |
| A stand-in's figures are read slowly while questions run | **nothing that showed** |

The first set against the same one later was 1.31, 1.26 and 1.30 before, and 1.03, 1.34 and 1.24 after. On the idle Zen 3 it was 1.14, 1.19, 1.07 and 1.02.

**Without the file cache it is still about 2.** Loading parts is 14% of that set, and a stand-in's figures 8%. Reading all of it slowly would lower the ratio, but only by moving the work to the next questions, which would wait for the disk meanwhile. So that was not done.

## The small changes

| change | gain, from profiles |
|---|---|
| Short buckets are ranked with AVX2, and long ones begin with a bound from their lanes' peaks. The kernel for AVX-512 is gone | ranking had been a third of a week's p95 |
| An edge inside a slot looks at its row once, and not three times | counting fell from about 9% of a week at an offset to 5.5% |
| Running sums and the head's runs with AVX2; a shard's slices go together; a train adds up its shorter side | not timed alone |
| A fresh profile for the compiler | 1 to 2% for levels, and none for `over` |

The first of these divided by a period that was not yet known, where a bucket begins just before midnight. The package's own tests passed. Real questions showed it within 1,500.
