# A moved machine still passed for a namesake

**Found by** an outside test of [the stop for a moved machine](copy-after-a-move-counts-at-the-new-site.md).

**Showed as** a complete 6 for 3.

**Cause.** One value that differed at the same time passed for proof of two machines, but aligned twins differ too. And a stream at the old site was not compared with a target at the new one.

**Fix.** That proof is gone, and any source of the metric counts.

**Cost.** Namesakes with the same source and time need `--alike distinct` in their first copy. The story `namesake-that-is-scraped-at-the-same-times` had demanded a copy without it, on readings that a twin gives too. It now demands the refusal first, and then the same totals.

**Test.** `move-with-a-twin-whose-values-differ` and `move-from-a-target-to-a-stream`.
