# A first spool stored part of a sum

**Found by** an audit of the known bugs of 0db567d4 (`part-of-sum-passes-for-whole`).

**Showed as.** A complete 5 for 8, after spool and archive were lost under a sender whose clock was ahead.

**Cause.** A first spool doubted only scrapes older than itself.

**Fix.** Every spool allows for 30 s. First sums wait about 36 s longer.

**Test.** `a first spool allows for a sender's clock that is ahead`, in `TestEvidence`.
