# Wide federations: folds, patches and weights

## The problem

[Questions on series](series-questions.md) were 24 to 36 times slower than on streams with `over`, and had never been timed with a relay's fine period. The simulator now has such a federation.
There, a week's level of 5,000 machines took 2.6 s, and the peak by account and site 39 s. Slices were placed by machines alone, and four million plain streams cost 45 µs a reading.

All figures are processor time on a host with a load of 50 to 350 on 32 cores. The same run differed by a quarter. [The manual](../docs/performance.md#labelled-series) has the results.

## The roofline

These are estimates, for an hourly week.

| | work | least | before | now |
|---|---|---|---|---|
| `over` on 20,000 lone series | 3.4 million hours at a stream's 22 ns | 75 ms | 1,815 | 531 |
| at an offset | and half of each hour's samples, 64 sources at once | 154 | 5,578 | 1,373 |
| `over` by account and site | 3 million cells rendered at 30 ns, of which a quarter have a sample, at 60 ns | 135 | 1,230 | 611 |

The last row shows why ten times VictoriaMetrics is out of reach. It takes 1.8 s, and sends one number for each cell with a sample. Lacuna sends bounds and counts for every cell, and rendering those uses half of the 180 ms.

## Options for `over`

| option | |
|---|---|
| Keep a band's shared series in tiles | Reasoned only. It alone would match streams. But whole scrapes, merges and PromQL would all need a second reader, or gauges would be stored twice. It does nothing for one target with many series |
| Store each band's hourly cells | Reasoned only. It serves only whole hours, and a target with a hole must be taken out again. Nearly every target has one each day |
| **Fold a target without laying anything out** | Built. It serves any grouping, offset and step |

The walk stays for what a fold gives up on: unknown samples, sums of arbitrary floats, retractions, several terms, and floods of series.

## What each change gained

| change | question | ms |
|---|---|---|
| Times as ticks, leaps and jitter; sums over the packed changes; means in floats. They went in together | `over=avg` of 5,000 relayed machines; at an offset | 746 to 406; 2,022 to 675 |
| The fold's own count of scrapes, in place of a census of the digests, and no recount without unknown samples | the same | 406 to 248; 675 to 506 |
| The fold, and groups as patches to the columns of their targets | `over=avg` by account and site | 1,515 to 890 |
| Chains in place of a stretch for each scrape, running totals, and those patches | its level; at an offset | 2,233 to 1,429; 3,021 to 1,260 |
| No totals by the slot for sites too small to have them stored | the machines' level | 1,742 to 955 |
| Areas folded in the store, with an hour's last sample from its figures | the machines' level; the accounts' | 890 to 488; 1,305 to 892 |
| An uneven curve joins one of slots without cutting it, and levels are spread over slots in bulk | the accounts' peak | 32,170 to 11,509 |
| A lone series has a step for each change | the same | 11,509 to 5,094 |
| A small question's rows wait unpacked | a panel by account; by rack | 11.6 to 9.3; 21.6 to 19.9 |

Steps for each change made the peak a third slower where each scrape has its own slot, so they are now only for fine periods. "Answer for series from folds, running totals and patches" has them everywhere.

I expected 220 ms for the lone series, and got 531. A target's day costs about 3 µs and not 0.6. With small sites nearly half of that is reading, since a band needs five calls.
No profile has a single large item now. The accounts' rows have 260 bytes a cell, so 60 of them do not fit a core's cache.

With a fine period a day has 17,280 slots, and a peak still visits them all for each machine of a site under 48 machines. That is the slowest question left.

## Placement

A machine now weighs its declared series over five. Nobody declares a target's series, so its profile is a guess at them. The default quota would call every target 20,000.

Weights alone cannot level four slices of 256 wide machines over 12 nodes. So a slice may weigh about half of a mean shard, but has at least 64 machines, which fill a page.
A fixed limit would have quartered every slice where all machines are wide, for no gain in balance.

Up to four slices of a site shared a shard, to spare its questions some requests. On 48 nodes each now has its own. That made the mean question 3.5 ms instead of 2.9 in one run.
A site of one slice cannot spread.

## Four million streams

A source's first reading after a flush counted 240 bytes, but lies in the source's own struct. So the head was full after half a million readings, and six periods had 38 checkpoints.
Now they have two, and a reading costs 20 µs instead of 45.5. Two fifths of what is left was collecting garbage, with 3 GB alive under a limit of 4.1 GiB.

**The start got slower there: 49 s instead of 18.** That run also waited less for the log to empty. A node flushes its whole head before it serves, and the head now has every source.
With two million streams, that flush was a quarter of the start, reading the log a fifth, and comparing each source with both peers another fifth. All three grow with the sources, and none was changed.

## Small targets

A scrape of one series takes 2.8 µs on each copy, of which merges are 1.7. Over half of the writing is for its digest, which is a reading like any other. Nothing single stands out, and nothing was changed.
Digests could go without totals and figures, for a tenth at most.
