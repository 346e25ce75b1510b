# A damaged spool of format 1 could hang its conversion

**Found by** a reading of the code at f8b9c46 (`known/K38`).

**Showed as.** Known by reasoning only, until the test below built such a file: a branch page whose first child is itself.

**Cause.** bbolt's cursors follow a page's children without looking for a cycle, and so does its checker.

**Fix.** bbolt only finds the root. `spool/database.go` walks the pages, enters none twice, and keeps what lies beside the damage.

**Test.** `TestAPageThatPointsAtItselfIsDamage`. Before, it did not end.
