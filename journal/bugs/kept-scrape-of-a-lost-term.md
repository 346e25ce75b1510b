# Scrapes are set aside if another term comes first

**Found by** the seeded world, once it no longer counted such scrapes as stored.

**Showed as.** Scrapes under new selectors counted in no answer, and their time was a hole.

**Cause.** A target resumes only within its machine's latest term. An administrator's change, or a reset, had begun a later one.

**Fix.** None yet.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
