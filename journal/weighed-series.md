# Series are weighed, and patterns priced

Outside tests of 0db567d4 killed nodes in eight ways, all within the stated limits. Series were counted and their bytes were not, though a list of 44 kB
may unpack to 32 MiB. The rule is now that no node unpacks series, or compiles a pattern, before it has the memory.

## What was tried

**Reserving a write's unpacked size on each replica** was the first plan, and it was dropped on paper. A replica must apply what two have voted for, and a
start must apply its whole log, so neither can refuse. Waiting for a flush there would hold up the shard's barriers. Instead a dictionary that finds no room keeps the list packed.
Applying then needs no memory beyond what was sent, whoever sent it: a write, the log, a peer, or a file that was set aside. One rule replaced four that were planned.
The price is that each question unpacks such lists again, so they count at their full size towards the next checkpoint.

**Counting unpacked bytes in every fact's weight** would have tripled the weight of a usual scrape, whose list repeats the one before and is never unpacked.
`scrape.Burden` adds only what has shrunk more than sixteen-fold. `scrape.Weight` stays, since the binary write states it.

**Choosing a page's length beforehand** cannot work: a band's directory does not say how often a list changes, nor how many series a part of the day has.
So `Scrapes.First` builds scrapes until they are heavy enough, and begins again with a quarter of them if their series pass 96 MiB.

**Reserving a band's names** is not enough, since 0db567d4 may have written a band with a gigabyte of them, which a backup must still read. Long texts are streamed, and only
the member's own series are kept. The format is unchanged.

**Flushes, merges and repair** run on as many workers as there are cores. They take turns once they hold 16 MiB of series, so the peak does not follow the cores.

**A profile of 700 bytes took 110 MiB.** The guess was the size of its classes. It was the one-pass form of Go's regular expressions, which copies a class for each step.
An empty group in front rules that form out, and the three nodes of that test went from over 1 GiB to about 80 MiB. Counting a compiled profile in each target's size was
rejected, since 40,000 targets mostly share a few patterns. A site's different patterns are counted once.

## Results

Peaks of anonymous memory on the worst of three nodes, in one run each. All but the fourth were killed at 2 GiB before.

| case | peak, in MiB |
|---|---|
| the names of metrics after 45 days of churn | 512 |
| a node returns after a day of long series | 321 |
| a question by a label of 1,500 bytes, which gets 413 | 790 |
| three backups of a day of long series | 551 |
| 1,000 waiting questions with large patterns | 287 |
| folders that 0db567d4 left with 1 GiB of series in their logs: a start, a question and two backups | 726 |

`e2e/known/scripts/limits/largest-inputs-spare-nodes.py` sends the largest scrapes and days, asks about them in every way, and makes backups. With `SIZE=10` the peaks were 1,190 MiB of 2 GiB, and 3,450 MiB of 8 GiB.
None of another site's 4,130 requests failed. That script and one trial beside it found three bugs that the outside tests had not: [a deadlock](bugs/huge-scrapes-deadlock-a-shard.md),
[a stall](bugs/many-metric-names-stall-lists.md) and [a merge that killed](bugs/flapping-series-kill-a-merge.md). We had taken the bytes of series for the whole problem.

## After the mends

Outside tests then found that this work had caused [wrong totals](bugs/container-ids-give-wrong-complete-total.md), and refused [small questions](bugs/one-machines-months-are-too-large.md) and
[backups](bugs/saved-scrapes-stop-all-backups.md). These runs came after the first two were mended.

| case | peak, in MiB |
|---|---|
| `SIZE=10` on an idle machine, with 2 GiB and with 8. Both passed | 1,505 and 4,997 |
| the same on a host with a load of 130 to 220. With 8 GiB, two of the huge questions outlasted the script's 60 s | 1,513 and 5,104 |
| 450 days of churn, the names of metrics, a wiped node and a night | 552 |
| folders on which 0db567d4 died at three starts, after one small write. All nodes had every scrape, and a backup succeeded | 520 |
| the same after a node's return | 288 |

Since names are streamed, two huge questions that got 413 or 422 are answered. A third still gets 413, after 38 s of processor time where it took 16.

## The other limits

That script covers only series. `largest-requests-spare-nodes.py` beside it sends what the other limits allow: names, labels, streams, terms, profiles, a site's patterns, streams and inventory, 250,000 samples,
256 MiB of series, a body of 64 MiB, a million machines, the largest queries and expressions, and the most waits. A write or question that gets 413 for a node's memory is halved until it is served. It found no bug.
It does not reach the archive's totals of sites, metrics, tokens and inventory, a site's 10 million series a day, or an answer of 512 MiB.

| case, after [merges got a turn of their own](bugs/long-merge-stalls-flushes.md) | peak, in MiB |
|---|---|
| the largest requests, with 2 GiB and with 8 | 717 and 1,835 |
| the largest series with `SIZE=10`, with 2 GiB and with 8 | 1,348 and 5,008 |
| `folders-of-a-crash-loop-open.py`, with 1 GiB: after a small write, a node's return, and large profiles | 463, 221 and 58 |

In the first two rows no request of the other site failed, the absent node caught up, and both kinds of backup succeeded. CI runs them with 2 GiB and `SIZE=1`, since the larger runs take minutes each.
Three questions of 20 billion sources × buckets at once outlasted two minutes on nodes of two cores, so the script asks one.

## What it costs

0db567d4 and the new program took turns on a machine with nothing else to do. The headline ran at a fifth of its machines, and not at full size:
`lacuna bench headline --nodes 3 --cpus 0-11 --machines 4000 --days 7 --runs kill --mix levels --rate 560 --duration 20s --warmup 3s --questions 1`.
The other rows are Go benchmarks, in ms. The 44 further cases of those three benchmarks varied about as much between runs as between the programs.

| | 0db567d4 | new |
|---|---|---|
| headline: failed questions | 90, 0, 0 | 0, 0, 0 |
| median wait, ms | 2.99, 2.22, 2.36 | 2.69, 2.32, 2.10 |
| cores | 3.3, 1.7, 2.3 | 2.6, 1.8, 1.6 |
| `Scrapes/jobs/one-hour` | 3.4, 3.1, 2.8 | **17.7, 16.3, 24.3** |
| `Scrapes/jobs/one-whole-hour` | 27, 21, 20 | **40, 43, 59** |
| `Scrapes/jobs/levels` | 199, 171, 148 | 223, 194, 234 |
| `Scrapes/jobs/figures` | 153, 141, 118 | 149, 166, 154 |
| `Scrapes/single/samples` | 2.2, 2.4, 2.1 | 2.3, 3.1, 3.6 |
| `Scrapes/accounts/samples` | 25, 32, 25 | 25, 25, 26 |
| `LoneSeries/week/jobs` | 6.4, 6.5, 6.1 | 7.1, 5.8, 6.7 |
| `LoneSeries/week/load` | 2.3, 2.8, 2.4 | 3.1, 2.9, 2.8 |
| `LoneSeries/panel/load` | 1.0, 1.1, 1.1 | 1.2, 1.2, 1.3 |
| `Accounts/week/jobs` | 82, 80, 105 | 81, 77, 79 |
| `Accounts/panel/jobs` | 6.1, 6.7, 6.6 | 4.9, 6.9, 6.0 |

Reading the same hour of a target with a series for each job again takes five times as long. The likely reason is that a reader no longer keeps megabytes of names, which nobody has reserved, for the next question.
