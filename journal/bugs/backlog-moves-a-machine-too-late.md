# A relay with a backlog moved a machine too late

**Found by** the seeded world, with seed 930522.

**Showed as.** A relay got another site. Two minutes of one machine's readings counted at the old one.

**Cause.** Only a reading under the new flags, or a live source, began a spell. The backlog's older scrapes needed a term for their selectors first, and that brought the new site from its own time on.

**Fix.** Before any term is planned, changed flags begin their spell.

**Test.** The list of this name in `internal/lab/chaos/testdata`, which fails without the fix.

**Wrong guess.** We first only kept the site out of that term. The spell then came after it, and needed a stand-in.
