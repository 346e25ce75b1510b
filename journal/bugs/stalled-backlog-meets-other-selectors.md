# A dropped selector still sets scrapes aside beside a second trouble

**Found by** the seeded world, with seeds 931154, 932070, 932074 and 932518.

**Showed as.** A relay dropped a selector while its sender had a backlog, its quota was full, or its archive and spool were lost. A few scrapes were set aside, and counted in no answer.

**Cause.** They lie in a term whose profile allows more than was selected for them. We have not traced why the target does not resume earlier in each case.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, with `selectors-change-twice-at-a-full-quota` and `new-spool-drops-a-selector-in-a-loss`. They are expected to fail.
