# A relabelling beside a slow dead job costs a sum

**Found by** a tester of the relay at e7deb2bb. 3c7cd51 and f8b9c46 were right. **Open.**

**Shows as** a hole of one sum, just before a reload that relabels a sound exporter and two dead jobs, of which one is scraped less often than `--interval`.

**Cause.** `openUntil` in `relay/heirs.go` counts a target as having left with the reload only if it was scraped within an interval of it. So more dead targets seem to have come than have left, and one passes for the heir.

**Fix.** None was tried, for lack of time. A tenure would have to keep its target's own step.

**Test.** `e2e/known/scripts/producers/slow-job-costs-sums-at-relabelling.py`, which is expected to fail.
