# Reading through mappings

From "Read again from a mapping what was read a moment ago".

Times are processor ms on a Zen 5 with AVX-512 off, at a load of 10 to 55 on 32 cores. Repeats differed by a tenth or more, so later pairs ran at once.

```sh
GODEBUG=cpu.avx512f=off,cpu.avx512bw=off GOMAXPROCS=4 go test ./internal/query -run - -bench 'Mix$' -benchtime 1x \
  -args -mix over -machines 20000 -days 80 -questions 3000 -dir DIR
```

## The problem

Reading files was 9 to 25% of each wide class: a system call or more for each group and day, and for 90 days also the opening of parked files.
Two small caches had come back to spare some of those calls, and nothing counted their memory.

Mappings had been turned down, since a fault holds its Go processor while the disk works, and so also holds up every collection of garbage. Cold scans were 1.7 to 2.4 times dearer.

| option | verdict |
|---|---|
| map, and let faults happen | a slow disk would stop the whole node |
| ask `mincore` before each read | the system call is back |
| ask it for 128 KB at a time, and trust that for a while | a page that nobody has used may be the next to go |
| **trust only pages that were read in the last 20 to 40 s** | chosen. The first read is a system call as before, so cold reads, scrubs and merges are unchanged. Steady use renews the trust |
| lay a metric's figures of all groups side by side | fewer calls only for questions about every slice, and each slice is a task of its own |

Trust also ends once the disk has brought 0.5 to 1 GiB, since that pushes other pages out. Another program can still empty the cache, and then faults wait for the disk for at most those 40 s.

Records are **copied** out of the mapping before they are checked. So the bytes that were checked are those that are used, and only one `copy` can fault. A fault is a miss, and the system call that follows reports the error.
A tile is copied when its turn comes, into the same few cache lines, and was prefetched three records earlier. So the tiles between are no longer read. Each use of a group also prefetches the head or totals of the next day's.

## What it costs

- Resident memory now includes mapped file cache. `lacuna bench` leaves out all mapped files, and so also the program's own 50 MB or so.
- Page tables take 2 MB for each GB that is touched, and the marks 0.13 MB. A file loses both after ten idle minutes, and at most 16,384 are mapped.
- **The first questions after a start gain nothing,** so their ratio to later ones is worse. On three nodes with 10,000 machines, the first 500 `over` questions took about 15 ms either way.
  Later ones took 9.1 with mappings, and 11.0 and 11.8 without. Up to a quarter of the first ones' time was the kernel's clearing of fresh heap.

## What it gains

By itself, in one run after another, and before the prefetches:

| | on the hour | at an offset | labels | all days | the mix |
|---|---|---|---|---|---|
| `over` | 81 → 69 | 140 → 133 | 31 → 26 | 199 → 170 | 19.4 → 17.1 |
| levels, means | 48 → 43 | 72 → 62 | 30 → 26 | 143 → 104 | 15.1 → 12.3, with 8,000 questions |

**A wrong guess:** that the whole share of reading would go. Half of it was the wait for memory, which stays. Questions by label roam too widely for trust: on six machines, 4% of a node was still in those system calls.

## Starting

A cold part is now read ahead by `MADV_POPULATE_READ` on a mapping with huge pages. That fault happens inside a system call, so it holds no Go processor. If the read fails and its retry hangs, it can still hold the
process's memory lock, and the node is then a frozen one. Filling took 0.33 and 0.43 ms a MB, against 0.65 and 0.66 by reading in order. Most of those files were smaller than a huge page.

**The ratio without the file cache is still missed:** 2.8 to 3.8 in the runs whose cache was really empty, for a must of 1.8. In the first 3 s, loading whole parts took 15% of the nodes, the hints for other shards' figures 11%, and the questions' own reads 12%.
Reading ahead is a fixed cost, so each gain in later questions raises the ratio.

| what lost | result |
|---|---|
| "Load every part into its own mapping at a start" | a warm start's reading ahead took 0.9 s for 0.06 |
| "Map warm parts at a start, and the last days whole" | the first questions' system calls halved, but reading ahead runs beside them and took as much more |
