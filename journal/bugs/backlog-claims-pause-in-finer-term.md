# A backlog claimed pauses in an earlier term with finer slots

**Found by** following a lead of a tester of the connectors, who had twice seen false pauses of a few seconds after a relay's restart. I did not repeat that case itself.

**Showed as.** A machine had a period and hold of 1 s, and then a period of 5 s. Samples that came late for the first term were each preceded by 2 s of a complete 0.

**Cause.** A relay numbers in the slots of the present term, so each epoch began at such a slot's boundary. The entries stated the earlier term's hold, and so passed.

**Fix.** An entry rests on a hold of at least the period in which it was numbered (`spool/update.go`). Under a shorter one it is sent in an epoch that begins at its own time.

**Test.** `TestABacklogClaimsNoPauseInATermWhoseHoldIsShorterThanThePresentPeriod` failed before.
