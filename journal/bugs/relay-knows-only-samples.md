# A relay misses what only its sender knows

**Showed as** complete totals without a target whose first scrapes were lost, a target's own `replica` label left off, and a rule's sum answered as one series.

**Cause.** Remote write has no list of targets, labels or rules.

**Fix.** The relay [reads its sender](../reading-a-sender.md), if it has the address.

**Test.** `TestWhatASenderShows`, and `TestARelayReadsARealSender` with both real programs.
