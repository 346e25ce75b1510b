# A short declaration of many terms killed a node

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A declaration of 5 MB, with 120 machines of 128 streams and 1,000 terms, killed a node of 2 GiB.

**Cause.** Each term copies all its streams, and the quota was checked only once the whole draft was built.

**Fix.** The quota is checked whenever the new terms have grown by a quarter, and the asked node reserves them on the
request's account.

**Test.** `TestTermsAreRefusedSoonAfterTheyPassTheQuota`. It fails without the fix.
