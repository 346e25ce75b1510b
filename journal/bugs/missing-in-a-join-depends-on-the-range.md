# `missing` of a join depended on the range

**Found by** the long comparison with Prometheus's engine, before 0db567d4.

**Showed as** 20 at one instant, and 30 at the same instant of a range.

**Cause.** An aggregated `_over_time` lists each group that has a sample anywhere in the range. Where such a group had none, it and the unseen series both counted the same hole.

**Fix.** A listed group gives up a point that an unseen series has too. It gets that back in the result, as any other series does.

**Test.** `TestMissingInAJoinDoesNotDependOnTheRange`, which failed as expected until the fix.
