# An empty list erased retractions

**Found by** a tester of the fixes to questions.

**Showed as.** A backfill program sent `backdate` with `"retracted": {"jobs": []}`, or `null`. Every earlier retraction of that metric
was gone, and false readings were called complete.

**Cause.** The fix of `write-token-retracts-for-good` gave a meaning to input that programs already send.

**Fix.** An empty or null list changes nothing. The field `take_back` names the metrics whose retracted and given-up spans are
dropped. It needs `backdate` and `CheckedFeatures`, and comes before the entry's own spans, so one declaration can replace a list.

**Test.** `TestAnAdministratorTakesBackAWriteTokensRetraction`, which asserted the old meaning and is rewritten. It fails without the fix.

**Cost.** One more field. The script of `write-token-retracts-for-good` has to send it in place of the empty list.
