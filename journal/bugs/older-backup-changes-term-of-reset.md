# An older backup gave a reset's term the declaration of a planned one

**Found by** a tester of resets and backups at 3c7cd51. It came with the reset that keeps the past.

**Showed as.** A term was planned with the same site and labels, and the machine was backed up, reset, and backed up again. After both restores, next week's hold, interval and streams
held from the reset on. A level was a complete 0 where the truth was 60. The older backup did the same to its own cluster.

**Cause.** A reset gives planned terms the next numbers, and a restore joined terms by number. It looked for a renumbered term only once that had failed, as it does with other labels.

**Fix.** Terms are matched by `since`, site and labels before anything is declared (`backup/planned.go`). One that the archive has under a later number is not declared.
Reading the code showed the same fault with the oldest backup first, so a term is never joined with another that has its number. That order splits the machine, as it does with other labels.
A first version ended the running term there, which left the producer without one until the planned term began. It now stays open.

**Test.** `TestAPlannedTermIsNotJoinedWithThatOfAReset` failed before, in both orders and in the own archive.

**Not chosen.** Declaring the term under its new number would bring back a far end that the reset had dropped.
