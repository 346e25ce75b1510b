# An asker that keeps up, and a truth for levels

## The problem

The goal is 1,000 questions a second in JSON on a host of 32 cores, of which the archive has 24. The benchmark spent about 13 ms
on a question, so it needed 13 cores and would have measured itself. Most of that was the Go client reading JSON: a tenth of the
questions have an answer of 9 MB. Every program that uses the client in JSON paid the same.

## Reading an answer

Real answers about 40,000 machines, on one core of a busy host; the best of three runs.

| | every site, hourly, a week: 9.2 MB | one site's day: 177 kB | allocated for the week |
|---|---|---|---|
| json v2, into structs, as before | 51 ms | 0.92 ms | 33 MB |
| goccy/go-json | 29 ms | 0.31 ms | 22 MB |
| a walk of our own, field by field (3fd7915) | 15 ms | 0.30 ms | 9 MB |
| **the same, with a short cut through fields in the node's order, and eight digits at a time** | 13 ms | 0.25 ms | 9 MB |

goccy would have been one line, and is as good on small answers. We chose our own for the large ones, which are most of the
mix's bytes, and because goccy reads `null` in an array as 0 ([json-parsing.md](json-parsing.md)). The walk reads only punctuation,
plain strings and common numbers. Every other value goes to the library, and a fuzz test holds the result to the library's.

Most figures have 16 or 17 digits, too many for one exact division of floats. One 128-bit integer division rounds them correctly,
and needs no tables. Writes in JSON use the same code.

We expected decoding to be all that mattered. Once it was cheaper, a quarter of the benchmark's time turned out to be `io.ReadAll`,
clearing and copying fresh memory for answers that announce no length. They now go into the pooled buffers too.

| 100 questions a second of the level mix, 40,000 machines, 8 days; a host with load 35 to 55 | the benchmark's ms a question |
|---|---|
| the walk alone | 7.7 |
| with pooled buffers and the short cut | 5.2 |

Of the 5.2, the kernel's copy from the socket is 0.6, and numbers are 1.6. Checking the answer against itself is 0.2, so there was no
reason to check fewer answers. The table of a run says how many cores the benchmark used.

## The truth about a level

Every simulated source has one period, and a hold of one slot. So the truth is a loop: combine the readings of each slot, then reduce
the slots by the milliseconds that each has in the bucket. Longer holds, mixed periods and terms are left to `lacuna check`.

Bounds that only had to contain the truth could be infinite and pass. So the simulator also works out the bounds in each slot from the
holes that it knows the archive has, and requires an answer's to be no wider than `then` of those.
