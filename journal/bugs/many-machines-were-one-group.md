# Many machines were one group

**Found by** a seeded world in which a machine is refused at a quota.

**Showed as.** `count(max by (machine) (x))` had a finite upper bound while `refused@SITE`, `unnamed@SITE` or `pool/NAME@SITE` had a tail. The answer was not called complete.

**Cause.** The targets of those machines fix the label `machine`. So a grouping by it left no label open, and the unseen series became one listed series.

**Fix.** For those machines the label keeps its value and is open too, so a group stays unseen for as long as it keeps the label. It agrees with no series of another machine. Dropping the value would have made it a guest of every machine's group, and none of those would have been complete.

**Test.** `TestAMachineThatStandsForManyIsAnyNumberOfGroups` and `refused-machines-are-one-group.list`. Both fail without the fix.

**Cost.** A label that `label_replace` or `label_join` makes from `machine` is open without a value, so each group by it is wider while such a tail lasts.
