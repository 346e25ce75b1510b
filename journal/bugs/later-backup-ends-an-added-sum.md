# A later backup ends a sum that a relay has just added

**Found by** seed 8301010 of the seeded world. **It is open.**

**How it showed.** A site's total was a complete 53.5 for 101.75. The relay logged that the archive refused one machine's sums, since they lay beyond the source's end.

**Cause, as the listing and the code suggest.** An older backup was restored, in which the machine has one open term. The relay declared its new sum in that term. A later backup then brought a second term, from before the sum's start and without it.
`link` in the catalog's `merge.go` ends each stream that the next term lacks, so no later term had the sum, and the relay did not declare it again.
It takes a race: two of five schedules show it. So did one of thirteen at 2993455e, so it is not new.

**A fix to try.** Where a restore cuts a term short, carry on the open streams that the backup never had.

**Test.** [The list](../../internal/lab/chaos/testdata/open/later-backup-ends-an-added-sum.list) is expected to fail.
