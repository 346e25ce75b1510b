# Every admission failed after a quota and a restore

**Found by** the seeded world.

**Showed as.** A new agent got other labels while a quota kept it out. `lacuna machines admit` then said that `since` was not after term 1 began.

**Cause.** The machine was declared with labels under which it had taken nothing, so the next term had to begin at the same time.

**Fix.** That of [the labels that a quota hid](quota-hides-a-new-agents-labels.md).

**Test.** The list of this name in `internal/lab/chaos/testdata`.
