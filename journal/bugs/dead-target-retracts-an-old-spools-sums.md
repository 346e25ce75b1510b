# A dead target retracts the sums of a spool that was copied

**Found by** seed 940729 of the world, at 63b5a04f. It is not shown on the real programs.

**Showed as.** A relay started on a copy of its spool, and then first heard of a target that was down and passed a sum's selector. The machine's earlier sums, 50 s of them, became a hole.
That stayed when the selector left the target out, as the log asked.

**Cause,** from the log and the code. A spool that may have missed parts cannot tell since when a target has been down, so `retractContradicted` retracts all sums that its book has. Nothing takes that back when a later selector leaves the target out.

**Open.** No fix was tried. The relay would have to remember which target each retraction is due to.

**Test.** `testdata/open/dead-target-retracts-an-old-spools-sums.list`.
