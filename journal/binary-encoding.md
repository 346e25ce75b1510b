# A binary encoding for the Go client

## Problem

The goals are 80 million backlog readings and 3 million single-reading runs a second, through three
replicas on 8 cores: 100 ns and 2.7 µs each, for everything. JSON through the standard library spends more
than the first, and most of the second, on encoding and decoding alone. An answer with 40,000 reports takes
longer to decode than the question may take.

## Measured

`go test ./client -run xxx -bench . -cpu 1`, on a busy AMD EPYC machine. JSON is `encoding/json`.

| work | binary | JSON |
|---|---|---|
| backlog, runs of 240: encode / decode a reading | 7.0 / 1.7 ns | 51 / 126 ns |
| its bytes a reading | 0.31 | 3.2 |
| live, runs of one: encode / decode | 26 / 35 ns | 288 / 1,491 ns |
| its bytes a reading | 8.6 | 94 |
| decode 50,400 incomplete cells and 40,000 reports | 5.4 ms | 134 ms |
| their bytes | 2.6 MB | 8.2 MB |

Both stay in the product: JSON is the public interface, and `Config.JSON` lets the tests compare them.

## Choices

- **Writes use the store's packing of values and times**, rather than raw floats, which would take 26 times
  the bytes on the wide-area links where backlogs arise. The price is the 7 ns above.
- **A write states its totals first.** A few bytes can unpack to millions of readings, so a node admits a
  write by its header, and the decoder holds it to that.
- **The records of an answer are self-contained**, with no shared dictionary and raw floats. It is larger
  than it could be, but replicas render their own records and the asked node only joins them.
- **A stream of readings has its totals last**, so one that breaks off cannot pass for a whole one.
- A schema library such as Protocol Buffers was not tried. The packed columns would be opaque bytes in it
  anyway, and they are most of a write.

## What went wrong

Sharing the packing ties the wire format, and the backup file, to it. Minutes after the sample backup was
written, the packing changed, and the old bytes decoded to wrong times without an error. The sample's test
caught that. Nothing was released, so the sample was written again; any later change of the packing needs new
version numbers after `LcW` and `LACUNABK`, and a new kind of record in the stream of readings.
