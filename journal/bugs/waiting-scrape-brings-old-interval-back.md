# A scrape that waited brought the old interval back

**Found by** an outside test of the relay at a3e1e79a.

**Showed as.** After a change of `--interval`, terms flipped between the two. Only 16 of 80 whole scrapes counted.

**Cause.** Each look at a scrape that is not whole delivers a marker, under the interval with which it came. Any delivery with a sample set its source's interval.

**Fix.** Only a real sample that is newer than all of its source's does. I first thought of keeping the newest interval with the exporter, but a sender's new address or a replay would have flipped it still.

**Test.** `TestAScrapeThatWaitsBringsNoOldIntervalBack`, which failed without it.

**Cost.** None while the interval stays the same.
