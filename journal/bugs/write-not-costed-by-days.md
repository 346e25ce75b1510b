# A write was not costed by the days that it touches

**Found by** reading, and then run. Its files are still **open**: `sparse-days-make-a-file-each`.

**How it showed.** One request gave 2,000 machines a reading a day for 3,000 days. Nodes of 2 GiB peaked at 1,564 MiB with one site. With 48 sites the request
got 429 after 36 s, and a live write waited 7 s.

**Cause.** A replica keeps each day of a run as a fact of its own, of about 240 bytes. The account and the waves counted 40 bytes and one unit for such a reading.

**Fix.** Each further day of a run counts as a fact, on the account of the node that takes the write and of the origin, and in the waves (`ingest/waves.go`). A request
that needs too much gets 413, and the Go client splits it.

**Test.** `TestAWriteIsCostedByTheDaysThatItTouches` failed before.

**Result.** The same readings, in 16 requests, peak at 984 MiB with one site. With 48 sites they take 54 s and peak at 1,472 MiB, and live writes after them took 20 ms or less.

**What is left.** Each flush makes a file for each shard and day: 287,000 in that run, which are then merged one at a time. A limit on the days of a request was weighed and not
built, since clients would split it and make the same files. Counting each day towards the size of the head would flush more often, and make more. Only files that
cover many days would end it, and expiry, repair and the cache all go by one day a file.
