# Lost first samples pass for a sender's filter

**Found by** the seeded world, with seed 920746.

**Showed as.** A complete 5 for 8, while no machine of a job has given more than its `up` and its count.

**Cause.** A filter gives the same bytes for machines that have no such metric.

**Fix.** None [is known](../two-truths.md). The first whole scrape ends it, and the earlier time then becomes a hole.

**Test.** The script of this name, which is expected to fail.
