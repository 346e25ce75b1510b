# A void of a target missed the metrics that a second copy had added

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 40 for 20.

**Cause.** They lay in another source.

**Fix.** A copy [fills no such tail](copy-leaves-tails-unfilled.md) any more, so that time is a hole.

**Test.** `wider-selectors`, in `TestKnownIssuesOfTheCopy`, fails if the tail is filled. Only the script has shown this very case.
