# A void with an end hid the machine's time at its next site

**Found by** an outside test of the core at a3e1e79a.

**Showed as.** A site was voided until tomorrow, and a machine left it. Its new site's total was a complete 3 for 10.

**Cause.** [The first fix](void-by-match-hides-later-term.md) kept matchers only for voids without an end. But an end can lie ahead, and an agent without a link backdates its move.

**Fix.** Every void by site or label keeps its matchers. That deletes a condition.

**Test.** `TestAVoidWithAnEndEndsWhereItsMachineLeavesToo`, which failed without it.

**Cost.** Matchers that are longer than a reason may be are now refused for a void with an end too.
