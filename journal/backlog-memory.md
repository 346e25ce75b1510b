# A backlog costs what its memory costs

## The problem

Format 2 had made loading a third slower than the first version. In a profile of `lacuna bench peers --load-only`, flushing was 27% of the nodes' time, copying
runs into the head 18%, and clearing or moving memory 25% in all. A reading takes a third of a byte in a request and in a file, and took eight bytes of fresh memory in
each of three heads. Every flush also made a new writer of some megabytes for each day.

## The roofline

A reading is decoded once or twice at the entrance, encoded once, decoded by two peers, and then kept and written by three replicas: about a dozen passes. With vectors and
in the processor's cache a pass takes under a nanosecond, so 10 to 15 ns is the floor. It was over 100.

## What changed

| change | measured by | before | after |
|---|---|---|---|
| the head keeps long runs in 1, 2 or 4 bytes a value; a flush uses one writer for all days; rows are turned eight lanes at a time, and their changes gathered by a permutation | `BenchmarkWrite`, `running_jobs`, ns a reading | 25.3 | 12.1 |
| | `load` | 35.0 | 16.6 |
| the same, with chunks encoded and decoded by vectors | the peers' load, ns of processor time a reading | 170 to 190 | 122 |

The machine was about twice overloaded, so trust the factors. The files have the same bytes as before.

Keeping each run as it came, at 0.4 bytes a value, would be smaller still. But every question about the last two hours would then decode chunks, at 1.4 ns a value, where fixed
widths take 0.4 and can begin anywhere.

The head's limit fell from 512 to 256 MiB, which is still several times as many readings. A start must replay them, so it should not grow further.

## On a quiet machine

Three runs each, alternating, in millions of readings a second. The first two rows are the peers' load, on three nodes and eight cores.

| | ff3dba6 | 2b15712 |
|---|---|---|
| binary | 38.2, 63.9, 64.6 | 71.1, 74.8, 74.7 |
| JSON | 49.9, 47.6, 48.8 | 54.1, 57.2, 53.4 |
| 1.3 billion readings into six nodes of four cores | 100, 136, 134 | 148, 145, 151 |
| live, 1,000 a request | 1.69, 1.73, 1.72 | 1.93, 1.95, 1.87 |

With the smaller head, the peers' load of 227 million readings ends with much of it not yet flushed. The long load is the fairer figure.

**Huge pages won this time.** [Two earlier trials](write-path.md) had been lost in a busy machine's noise. One program, without and with them, took 3.11, 3.60 and 3.37 µs of processor time for a live reading, and 2.82, 3.29
and 2.61. The binary load went from 47, 83 and 81 million a second to 100, 110 and 97. An idle node takes about 12 MB more, and 60 ms longer to start. Where memory is fragmented, a fault may wait for the kernel to compact it; that was not measured.

A reading still costs 55 to 60 ns, four times the roofline. The passes are quick, but a batch is decoded when it is offered and applied two syncs later, so each begins by waiting for memory. Facts that stayed packed from the request to the head would avoid that.
