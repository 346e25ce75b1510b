# A dead target retracts the sums of a spool that was copied

**Found by** seed 940729 of the world, at 63b5a04f. It is not shown on the real programs.

**Showed as.** A relay started on a copy of its spool, and then first heard of a target that was down and passed a sum's selector. The machine's earlier sums, 50 s of them, became a hole.
That stayed when the selector left the target out, as the log asked.

**Cause,** from the log and the code. A spool that may have missed parts cannot tell since when a target has been down, so `retractContradicted` retracts all sums that its book has. Nothing takes that back when a later selector leaves the target out.

**It stays a hole.** Of 35 timings, only those failed in which the copy started within a minute of the machine's first sum, and none without a copy. In that minute the relay cannot tell whether a lost spool had the target's part.
So it takes a new machine, a copied spool and a dead target at once, and costs at most that minute. A take-back ends it.

**Test.** `testdata/open/dead-target-retracts-an-old-spools-sums.list`.
