# A twin that caught up changed a label again

**Found by** an outside test of the mends for changed labels, which had caused it.

**Showed as.** The machine got a former value in the present, so the true one had a complete 0.

**Cause.** The twin's old change passed for news.

**Fix.** A change that is older than the last one is none.

**Test.** `TestPassedLabelsOfSamplesThatComeOutOfTurn`, "a twin that catches up".
