# A relay's first scrape under new selectors was set aside

**Found by** the seeded world, with seeds 154 and 194, once they could drop a selector.

**Showed as.** One scrape counted in no answer, with the link up and an administrator's token.

**Cause.** Its first request had the spool ask for a term. The target resumed only from a whole scrape, and there was none yet.

**Fix.** Without one, it resumes from the slot in which its next scrape was due.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
