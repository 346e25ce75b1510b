# A hold outlasted a short term, and a machine counted twice

**Found by** tracing a list of the seeded world in which a restored archive had 3 readings in a tail, and the first archive 2.

**How it showed.** A metric went from a stream to series, and the machine got another label a moment later. That left a term without any slot between the two.
In the list that cost only a count. With every reading present, the same three terms gave a complete 20 for 10, for as long as the stream's last reading was held. The fifth version does so too.

**Cause.** A stream's last hold is cut where a target takes its metric up, and the other way round. That looked only at the next term, and at those that a resumed target reaches back into.
The first archive had made the cut while the middle term still had slots. A restore declares that term empty, so nothing made it. Any term between the two that is shorter than the hold did the same, without a restore.

**Fix.** A hold is cut by whichever later term takes the metric up. An upgrade makes the cuts that stored inventories lack.

**Its kin.** We then drew 500 machines with short terms, whose one figure is always 10, and asked whether any sum exceeds that. Two did: with two terms inside one slot, a finer stream began within a target's last slot.
Neighbouring terms refuse that, and now all do. What an earlier version has stored, or a backup brings, cannot be refused. About 3,700 more machines, and a copy of each from its listing, showed nothing.

**What is stored already** becomes a hole: an upgrade, a restore and each later declaration retract the shared time from both sources. Retracting only the later one would be narrower,
but either reading may be the machine's level then, and bounds that count the earlier one need not contain the other.

**Tests.** `TestNoHoldOutlastsATermIntoTheOtherKind` has both directions and the upgrade, and [the list](../../internal/lab/chaos/testdata/hold-outlasts-an-empty-term.list) the restore. Both fail without the fix. `TestNoStreamBeginsWithinTheLastSlotOfAnEarlierTermsTarget` has the refusal.
`TestAStoredSlotThatAStreamAndATargetShareIsAHole` has both directions after a restore, a take-back and an upgrade.
