# At a full quota, totals were complete without a clone

**Found by** the seeded world, with seed 930518.

**Showed as.** A clone ran beside its original, and complete totals had only the original.

**Cause.** The clone's stand-in was refused. The spool told the archive of refused machines, streams, terms and tails, but not of stand-ins or spare names.

**Fix.** It tells of those too, and asks again for a spare name.

**Test.** The list of this name in `internal/lab/chaos/testdata`, which fails without the fix. For the spare name, `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`.

The world used to switch a clone off just as it freed the quota. It now leaves it 40 s, or the refusal would rightly stand until a vouch.
