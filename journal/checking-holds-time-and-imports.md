# Trying to break holds, corrections, shown time and imports

These were tested by someone who had not written them, on real processes beside 4ed53717.

## What broke

| input | before | after |
|---|---|---|
| a write token declares 100 retractions on a machine with 500,000 corrections | the leader is held for 38 s; 4ed53717 took 0.1 s | refused at once, since the list counts as effort |
| one retraction there | 294 ms, to sort the whole list | 13 ms: only its metric's part is sorted |
| listing that machine's 100 terms | 2.8 s, since each term went through the list | 0.36 s, by binary search |
| a term shortens a hold to 1.5 times a prime number of milliseconds | 4.5 s for one stream, spent seeking a divisor | 42 µs |
| every sync on all three nodes suddenly takes 2 s | 40 of 160 questions that end now get 503 | none fails, and 69 wait, for 5.2 s at most |
| `count_over_time(sum(jobs)[5m:])` over a range in which a faster machine lives for a while | 5, 30, 30, 5, 5, all exact | refused, with the resolution to name |

Each change to that machine still stores its whole list: 2.5 MB and 0.15 s, against 6 kB before. The site's quota bounds that.

## Slow disks

| option | verdict |
|---|---|
| a lease of 10 s or more | No question would wait. But after a crash of all nodes nothing could begin for that long, and nodes of 4ed53717 would report clocks that were set back. Not built |
| count a record that is not synced yet | A power cut would bring the bug back. Not built |
| **wait while the disk is only slow, and remember its slowness for minutes** | The first stall costs a wait, and later ones nothing. Full disks still refuse after 2 s |

With syncs of 0.5 s, and just after a stop or a crash of all nodes, no question waited.

## Imports

| doubt | decision |
|---|---|
| A zone in a note, a row of units, a heading's brackets, or over an empty column was read as UTC | All these are words around the times, so they must be understood. One word that fills a column is still a name or a unit, or nearly every export would need `--timezone` |
| Any column with over 16 fractions passed for measurements, so 20 frequencies were stored as one series | Figures prove nothing here. Without any exception the manual's own example needs a flag, and a rule for blocks and cycles misses a log in random order. So the heading must say it. That also frees `time,cpu,mem,jobs`, which needed a flag |
| A last row without a line end stopped most exports of spreadsheets | Taking them all would store [14 for 145](bugs/k12-cut-last-cell.md) again. We tried calling the row whole if its last field is as long as any above it ("Read remarks in cells, and let headings say which columns are measurements"). That is no proof: a first 100, cut to 10, was stored for good. So the rule is deleted, and such a file stops with the flag to give |

## What held

- Random declarations went to the old and the new inventory: retractions, give-ups, take-backs, terms, moved seams, ends, history and expiry. In 6,000 runs before the switch, half of them with the
  leader's program chosen anew for each, errors and listings agreed, the old program read every record, and no doubt was lost. In 3,000 across the switch, the only differences seen were
  retractions of an expired term that the list still had. They show again if that term is declared again.
- 36 producers wrote without a hold through nine restarts between the two programs, with pauses, 108 new terms and 111 corrections. All 2,484 writes were saved, and none of 11,132 answers had a false pause.
- A write waited at a paused node while its doubt was taken back. It left no false pause, six times of six.
- An agent of 4ed53717 in a container got a doubting term, and went on under `machines change --require-hold`.
- The output of `sar`, `sadf -d`, `mpstat`, `pidstat` and `vmstat` was stored, and so were files in the forms of spreadsheets, and one of 2,000 columns.
- The page withdrew its verdict and its map within 8 s of a frozen node or a frozen majority, and the age kept counting.
- With the term's decision taken out, the tests that replaced the scripts about holds failed.

## What stays

While an upgrade waits for `--trust-pauses` or `--doubt-pauses`, the sample with an expired term still gives a complete 2 for 8, as 4ed53717 does. Any other answer would turn a long-lived fleet's true levels
incomplete, or refuse them, before anybody was asked.

The first version's agent cannot be refused on a machine whose holds were declared by hand. Its listing, its headers and its runs are those of 4ed53717's simulator, and of any program that writes those three metrics without a hold.
