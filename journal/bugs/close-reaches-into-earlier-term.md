# `machines close` took a term's tail for the machine's

**Found by** an outside test of the operator's commands at f8b9c46, and by a second tester of them.

**Showed as.**
- `close-reaches-into-earlier-term`: closing today's silence also made an unrelated outage of yesterday a complete 0, if a relabelling lay in it.
- `close-closes-gap-over-seam`: `--from` closed the first half of a gap that a seam had cut into two tails. The readings were refused when they came.
- `close-in-new-term-blocks-producer`: in a term without facts it saved the listing's stand-in epoch, and the producer's next number was refused.

**Cause.** A source sees no fact of another term, so one silence or gap is listed as a tail in each. The command treated each by itself.

**Fix.** `cli/machines_tails.go` joins tails that meet at seams, and looks at the reading that follows. The same epoch with a later number means a gap,
which is left alone. Without `--from`, only the tails joined to the last one are closed.

**Tests.** The four `close` parts of `TestMachinesCommandsKnowOfOtherTerms` fail at f8b9c46. `TestChangingMachines` had asserted the first bug: it closed three
lives' tails without `--from`. It now passes `--from`, and expects the same rows.

**What it costs.** The tester suggested carrying the earlier epoch and count into the new term. One such mark closes nothing, since the term cannot tell that
those readings came before its seam. Two marks close all but the first slot. So where the producer may still carry on, one slot after the last seam stays
unknown. An epoch at the seam would close it, and refuse the producer for good.
