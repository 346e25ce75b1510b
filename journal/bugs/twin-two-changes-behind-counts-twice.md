# A twin that was two changes behind counted twice

**Found by** the random test of passed labels, once it had pairs.

**Showed as** a complete 28 for 14.

**Cause.** One sender had some labels too briefly for them to get an outlet. When its twin came to them, they passed for a second target.

**Fix.** Labels that any one sender has had in turn are one target's.

**Test.** `TestTotalsByPassedLabelsHoldWhatWasScraped`, senders 400 and 484.
