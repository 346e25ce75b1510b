# A new spool sets a scrape aside after two losses (open)

**Found by** the seeded world at 63b5a04f, with seed 940326.

**Showed as.** A relay got a sum between two losses of the archive, and then lost its spool. One scrape counted in no answer.

**Cause.** Not traced. **Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
