# An empty Raft log ended at 2^64 - 1

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A voter caught up from a snapshot in an idle cluster. After the two others had restarted, declarations got 503
for good.

**Cause:** Beside an empty log the library's count of new entries overflows, so it took a snapshot and deleted from entry 0. Its
`InmemStore` then set the last index to 0 - 1, and the node could no longer tell its position.

**Fix:** The log's memory is our own list of consecutive entries, and each range is clipped to it. No snapshot is taken while
nothing follows the last one.

**Tests:** `TestAnEmptyLogSurvivesCompaction` fails on the earlier code.
