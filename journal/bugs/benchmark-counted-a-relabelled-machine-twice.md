# The standing mix called a right sum of means wrong

**How it showed.** While a cluster grew from 3 nodes to 12, two of 22,302 answers were judged too low by one machine's mean. Both were `over=avg` at `/v1/query`, about a window in which a machine had got another `os`.

**Cause.** The judge took each set of labels for a series of its own, as PromQL does. But `over` [reduces a machine's terms in one group as one source](../../docs/reference/terms.md).
Twenty machines that read 1, of which one begins a term, give 20 there and 21 in PromQL, in 448d370c too. A change takes effect 15 s ahead and rules look a minute back, so only a run's last seconds can meet one.

**Fix.** A claim says whether its question joins terms. **Test:** `TestARelabelledMachineHasOneMeanIfTheClaimJoinsTermsAndOtherwiseTwo`.
