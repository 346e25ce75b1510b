# A lost term that was refused was forgotten

**Found by** asking why one refusal could lose a move, [in another bug](waiting-machine-hides-the-next-ones-listing.md).

**Showed as.** After a restore at a full quota, an agent's readings counted under its earlier labels, in complete answers.

**Cause.** The spool logged the refusal, stored the listing without the term, and went on.

**Fix.** If the lost term is the present one, and the listed one does not fit, the machine waits as it does for an administrator. The spool keeps asking. That also mended the open lists `lost-terms-pass-for-a-rival` and `kept-scrape-of-a-lost-term`.

**Test.** The list of this name in `internal/lab/chaos/testdata`, which fails without the fix.

**Cost.** That machine's readings wait until the refusal ends.
