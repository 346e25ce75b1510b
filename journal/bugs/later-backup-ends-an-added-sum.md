# A later backup ended a sum that a relay had just added

**Found by** seed 8301010 of the seeded world. About one schedule in five shows it.

**How it showed.** A site's total was a complete 53.5 for 101.75. The relay logged that the archive refused one machine's sums, since they lay beyond the source's end.

**Cause.** An older backup was restored, in which the machine has one open term, and the relay listed that. A later backup then brought a second term. The relay's new sum arrived just after, for the first term.
Such a stream goes on into the later terms if its term has changed since the sender looked. But a restore left no such mark on a term that only restores had made. So the sum was of the ended term alone, and the relay took that end for an administrator's.

My first guess was the other order, in which the sum is declared first. Printing the merge showed that it was not this seed's. It ends the stream too, since the backup's later term lacks it.

**Fix.** A restore marks a term that it cuts short. And it carries the sources that were added since the backup into the backup's later terms, unless one of those gives the metric otherwise.

**What it costs.** Such a term no longer counts as made by restores alone. So a third, still later backup widens its limits, and does not replace them with those of a take-back. A field of its own for the mark would avoid that, and change the inventory's records.

**Tests.** `TestALaterBackupEndsNoSourceThatWasAddedSince` has both orders, and fails without either half. [The list](../../internal/lab/chaos/testdata/later-backup-ends-an-added-sum.list) passed on 16 schedules.
