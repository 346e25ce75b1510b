# The spool's log

## Problem

The spool was a bbolt file whose values had checksums. Its keys and pages had none, and a source's id was its position.
One flipped bit in a key saved one machine's readings under another's name. Of 300 damaged spools, 15 caused a panic and
43 stopped the relay.

## Options

| option | verdict |
|---|---|
| keep bbolt, put the key under the checksum, recover from panics | not built. A damaged free list hands out pages that are in use, a branch that points at itself loops for ever, and one bad page hides all that follow. Only a full copy at every start would be safe |
| the replicas' write-ahead log | it has no reads by key, and reports damage in order to have it repaired from a peer. A spool has no peer |
| records that stand alone, in appended files | chosen: `recordlog`, about 400 lines. A reader finds the next record by its magic number |

After any damage every source begins a new epoch, since its record may be an older one. Ids are never given again while a
record on disk names them, because a lost deletion brings an old batch back.

## Figures

A spool of 200 sources and 8,000 readings was damaged 300 times in each format: a flipped bit in two cases of five, and
otherwise 512 bytes zeroed or overwritten, or the file cut short. Format 1 went through the conversion.

| | panics, refusals | readings under a wrong name or number | readings kept |
|---|---|---|---|
| format 1, converted | 0 | 0 | 76% to 84% in two runs |
| format 2 | 0 | 0 | 85% |

Most of the loss is from files that were cut short. Speed neither gained nor lost: `BenchmarkUpdate`, a request of 500 samples, took
3.9 to 4.6 ms against bbolt's 3.8 to 4.4 ms, alternately on a busy machine. Two hours of 25,000 sources are 103 MiB of batches in 202 MiB of
files, and open in 2.5 s.

## What the first design missed

- **A full disk.** bbolt reuses its free pages, so the old agent went on reporting `disk_free` 0. A plain log needs new blocks for
  every write. Files are therefore filled with zeros ahead of use, and an emptied one is kept as the next. On a 4 MiB tmpfs that another
  program had filled, an agent then saved 650 readings of 650. A file system that copies on write gains nothing from this.
- **Copies need no atomicity.** Values that cleaning or the conversion moved were at first one commit, so damage to its end cost up to a
  megabyte of them. Making each its own commit raised the share kept from 76% to 85%.

## Format 1

The conversion believes a source's id only where its key and its position agree. It still reads through bbolt, so a page that points at
itself could hang it; none of the 600 damaged files did.
