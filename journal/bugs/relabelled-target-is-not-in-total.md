# A relabelled target was not in the total of its new label

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** A complete 3 for 43, for about three scrapes.

**Cause.** They were set aside under a hole with the old labels. Only added metrics got a tail.

**Fix.** Scrapes with other labels than their term get a tail with those.

**Test.** `scrapes from before the term of their labels leave a tail with those`, in `TestChangesLeaveNoTotalWrong`. It failed before.
