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
