# What a question costs beside its scan

## The problem

A thousand questions a second on 20 cores leave 5 ms a question for all that is not the scan, and that took 16. The aims were 1.5 ms
for a light question, and 20 ms for a weekly answer: 300 series of 168 cells, and 40,000 reports, 9 MB of JSON.
This entry replaces the design in [who writes the answer](answer-encoding.md).

## How it was measured

Six nodes of four cores on one host, 40,000 machines, eight days of `running_jobs`, level questions in JSON at a fixed rate.
The figures are processor ms a question on all nodes, from their profiles, without the scan, background jobs and the idle cluster's share.
Writing series and reports on a replica counts. The builds ran in turn, for four seconds a class. **The host was shared, with a load of
35 to 75 on 32 cores, and the same build differs by up to half.** Every run is listed.

| build | light, 560 a second | a week, `detail=summary` | a week with reports |
|---|---|---|---|
| 6242844, before | 3.1, 3.0, 2.8 | 58, 60, 43 | 90, 67, 77 |
| 3f4a293, quick digits; replicas still write JSON | 3.4, 2.5, 2.9 | 47, 47, 43 | 76, 75, 52 |
| 7f6d648, typed columns and fixed records, rendered last | 3.0, 2.2, 2.8 | 30, 20, 30 | 59, 38, 53 |
| ba2be9b, the same on storage format 2 | 2.9, 2.8 | 36, 30 | 54, 53 |
| fb2a56e, binary requests, pooled replies, fewer nodes | 2.8, 3.2 | 20, 21 | 38, 44 |
| a60b69f and others' changes until then | 2.6 | 26 | 42 |

At 2,100 light questions a second, with the idle share left in, 2.2 and 2.0 became 1.9 and 1.8. So **a weekly answer costs about half
of what it did, and a light question only a tenth less. Neither aim is met on this host.** In a profile of the whole level mix, made
before the last changes, the rest came to about 8.5 ms a question, of which 1 is the idle cluster's.

## The roofline

| a week with reports | the part alone, at best | in the running cluster |
|---|---|---|
| 200,000 floats and 150,000 counts (`BenchmarkText/series`) | 4.8 | 7 |
| 40,000 reports (`BenchmarkText/reports`) | 3.6 | 4 to 9 |
| 9 MB into a loopback socket | 4 | 4 |
| 3.5 MB between nodes, in and out of the kernel | 2.5 (estimated) | 4 to 7 |
| writing columns and records, and joining them | 1 (estimated) | 3.5 |
| merging and ordering | 1 (estimated) | 2 |
| waking, barriers, garbage collection | | 6 to 9 |
| | **17** | **31 to 42** |

So 20 ms is close to the floor. What lies between is mostly waiting for memory on cores whose caches others share.
Only a shorter answer lowers the floor: `detail=summary` or the binary encoding.

A light question's floor is its messages. On this virtual machine a socket write, the wake that follows and the read take some 60 µs, and a
question of the mix makes about a dozen: the request, and for each of two nodes a call and barriers with one to three peers. Two thirds of a
light question's rest are system calls and Go's scheduler. A sixth is text, since the mean light answer lists 110 KB of holes and cells.

## Digits

`strconv` takes 91 ns for an average, and package `digits` 25. From 0.5 to 2⁵², one multiplication gives a float's fraction exactly in
decimal units, and the shortest text is then the one multiple of ten within reach, or the nearest unit. Other floats go to `strconv`.
The text was the same for 24 million random and chosen floats; the test compares 800,000, or more with `-rounds`.

| tried, in `BenchmarkText`; least of 6 to 14 runs | series | reports |
|---|---|---|
| eight digits from a table of 10,000 quartets (chosen) | 6.5 | 4.7 |
| by three multiplications, as before. We expected the 40 KB table to lose, by crowding the first cache | 9.5 | 4.9 |
| later, without a branch for numbers under 10,000 (chosen) | 4.8 | 3.6 |
| with one | 5.5 | 4.6 |

## Who renders

Both were built. In 3f4a293 replicas write each whole series in the client's format, which spreads that work over the cluster.
Since 7f6d648 they send columns of machine words, 44 bytes a cell in place of 80, or 12 if the stretch is complete, and the asked node renders.

We expected a draw, since the digits must be found somewhere. The asked node won by 20 ms of 46. The text was copied four times and sent
twice before, mostly through fresh memory. Now it is made in pieces of 384 KB, six at a time, and each goes to the socket from the cache.
The comparison flatters the winner a little, since its inner loops were rewritten too, and the loser never got pooled buffers.

It also gives a typed answer. The Prometheus API takes the figures from the columns, where it encoded and decoded them before, and
a row of ten million cells is never held as text. The price: one node's four cores do all the rendering, about 3 ms of a weekly wait, and an answer
of more than one piece has no `Content-Length` in either encoding.

A report is a record of 33 bytes without its name. The asked node keeps all names side by side in their order, so a replica no longer
waits for each machine and then for its name. In that order the records lie in 300 streams, and are fetched 64 at a time.

## Messages

- Requests were JSON. Encoding and decoding them was 0.2 ms of a light question's profile, and is now too small to show. One method names a
  message's fields for both directions, and a test fills every field by reflection, so none can be forgotten.
- Replies lie in pooled buffers on both nodes, and a frame's piece leaves in one system call, not two. With the requests, that is the 12 ms between ba2be9b and fb2a56e.
- A question of up to 12 ms takes either warm replica of a shard, and fills a node with 4 ms before it involves another. Thirteen shards, as of
  the largest site, need 4.2 of six nodes in place of about 5.5. The gain in processor time is below the noise.
- Groups by labels are counted from the slices' index, not by a look at each machine. That look was 0.25 ms a question in the mix's profile.

## Compression

| the weekly answer, 8.7 MB; least of seven runs | ms | MB |
|---|---|---|
| gzip, level 1 | 28 | 1.5 |
| gzip, Huffman codes alone | 14 | 4.5 |
| zstd, fastest | 35 to 38 | 1.2 |
| none. Sending it over TLS takes 12 | 0 | 8.7 |

We found nothing cheaper that ordinary clients accept. Huffman codes alone cost more than the sending that they save, and leave three times
the bytes for a thin link. So gzip is preferred to zstd, and a client within a millisecond gets no compression. Nearness does not prove a
wide link, so a host that takes a plain reply at under 150 MiB a second gets compressed ones for half a minute. Only a reply that fills the
socket's buffer can show that. This has not been measured between machines.

### A gzip of our own

On separate machines, whose tunnels put them over a millisecond apart, gzip was 8 to 15% of a node. "Nothing cheaper" had meant nothing
in a library. A gzip stream may bring its own Huffman code, so package `numzip` always sends the same one, in which the 14 numerals have
four bits. Eight are packed with a dozen operations, and only other text is looked up.

| least of six runs, on a host with a load of 140 | gzip level 1: ms, MB | `numzip`: ms, MB |
|---|---|---|
| the weekly answer, 9.0 MB | 38.5, 1.74 | 13.5, 2.84 |
| a site's day with its holes, 0.39 MB | 1.32, 0.062 | 0.51, 0.099 |
| a week by site through the Prometheus API, 3.2 MB | 17.4, 0.89 | 8.1, 1.37 |

Reading takes the same time for both: 35 ms in Go and 18 in zlib. I had expected 3.5 ms for writing, from the bytes. But each of the 700,000 tokens
waits for the length of the one before, some 35 cycles. A first version kept its output in a struct too large for registers, and took 27 ms.

It is used within 10 ms. Further away, bytes cost more than cores. That also removes a way to collapse: a busy node or client is slow to move a
plain reply, the link then counts as thin, and every reply used to cost 38 ms more.

## Sources, reports and memory

Each of these was measured with half of six nodes on either build, from one profile of the level mix. Figures are ms a question of the mix, on a host
so loaded that all are about twice what they would be.

| change | before | after |
|---|---|---|
| a snapshot takes pointers to sources, and a write copies the source while a reader is open; their streams are prefetched | 1.54 | 1.27 |
| an `over` question's counts: trees of holes are prefetched, and a window that ends after the last hole reads no leaf for its end (`over` mix) | 3.24 | 2.25 |
| prefetching holes before they are listed, tried again and dropped again | 0.67 | 0.70 |

A snapshot still waits about 45 ns for each source, which is one miss of the cache and of the address table. Only not looking at the source would
save that: a slice's limits and cohorts could be kept for as long as no value breaks a limit.

Huge pages would shorten those misses. Gathering the heap with `MADV_COLLAPSE` saved 9% of the level mix once, and in five later runs
from −4 to 9%, for a copy of the whole heap. This virtual machine's host may well map small pages anyway. It was not kept.

Other changes are each too small for that method: counts under 10,000 are spelled inline (4.2 to 3.8 ms for 40,000 reports), a subanswer is copied once in
place of twice, and lists of reports, cohorts and gathered cells are reused. The reuse matters most for the tail: a collection takes 125 ms of a node with 21 days
of one metric, and comes as often as the heap fills. A level question now allocates 0.3 MB, down from 1.5. The client reads digits without a branch on their number, which took a weekly answer from 20.3 to 17.5 ms.

Together, with the new layout of [totals](totals.md), against 87510c8. This count is wider than the first table's: it is every sample in the nodes, kernel included, that is
neither a scan of values nor background work. The builds ran in turn, twice, on eight days, with a host load of 40 to 80.

| ms a level question, `then=avg` | before | after | aim |
|---|---|---|---|
| light | 3.4, 4.2 | 2.9, 3.5 | 1.6 |
| a week at an offset | 73, 93 | 66, 62 | 26 |
| the mix | 14.2, 15.9 | 10.9, 13.2 | 5 |

**No aim is met on this host,** and a quiet one was not measured. The profile is flat. Of 12 ms, waking threads takes 2.2, messages and barriers 2.4, snapshots, counts and
reports 2.4, text 1.6, HTTP 1.0 and allocation 1.0. The largest step left is fewer messages: half of the light questions are about a site of several slices, and those lie on about
three nodes, each with its own barriers.

## Waking

A question of the mix makes about 90 context switches, which cost some 25 µs each on this virtual machine. Of those 25 are Go's monitor thread,
21 threads that found no work, 21 preemptions, 13 waits for the network, 6 pauses before stealing and 4 hand-overs to heavy workers.

The monitor sleeps when the process is idle, and afterwards looks around every 20 µs. A goroutine that sleeps in a raw system call keeps that from happening.
It saved 14% when only light questions came, 17% of an idle node, and 0 to 1% of the mix. It also leaves a thread that blocks on the disk holding its processor for up
to 10 ms. We did not keep it.

## The wait on an idle cluster

Three nodes, 10,000 machines. One traced request each, in µs, on a host with a load of 23, where `/v1/ready` alone waits 600 to 900.

| | parse and plan | barrier | wake the workers | read or scan | merge and write text | send | in the node |
|---|---|---|---|---|---|---|---|
| a machine's raw day | 440 | 700 | | 460 | 310 | 150 | 2,060 |
| the largest site's day | 410 | 600 | 900 in all, beside the scan | 2,300 | 600 | 140 | 4,070 |

The goals of 0.9 and 1.9 ms are out of reach here. Waking an idle core takes 170 µs, code then runs from cold caches, and Go wakes its threads one after another.
A question needs four wakes in a row at least, two of them for the barrier. Reading before the barrier has passed, and checking afterwards that nothing came, would save up to 0.5 ms; it
was not built. Scans are now cut into as many tasks as there are idle cores, which took the site's day from 6.3 and 7.0 ms to 5.9 and 5.4, at the median.

## What did not pay

| tried | result |
|---|---|
| Gathering TLS records into one system call (in fb2a56e, removed in c9e5d66) | 13.9, 11.5 and 13.6 ms for 9 MB became 11.9, 11.6 and 12.3: too little for a hundred lines with a lock in them. |
| Running the tasks of a job of under 2 ms on its caller | 55 context switches a question in place of 57, and no gain in time. It would weaken fair sharing. |
| Prefetching the trees of holes before listing them | 0.52 and 0.51 s of profile became 0.50 and 0.70. |

The collector's settings are unchanged. It takes 1.4% of the mix, and a cache without pointers only makes it rarer. Leaving the
cache out of the heap's headroom would free up to a quarter of a node's memory for files, for perhaps twice the collections. That is
worth trying where the files are much larger than memory.

Also untried: writing a small frame from the sender's goroutine, which would save a wake for each message, about 0.15 ms of a light question.
