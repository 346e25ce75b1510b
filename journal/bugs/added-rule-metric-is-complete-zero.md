# A recording rule's metric that a second copy added was a complete 0

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 0 for 7.

**Cause.** The outlet that filled the tail did not look for series between the scrapes.

**Fix.** A copy [fills no such tail](copy-leaves-tails-unfilled.md) any more, so that time is a hole.

**Test.** `wider-selectors`, in `TestKnownIssuesOfTheCopy`, fails if the tail is filled. Only the script has shown this very case.
