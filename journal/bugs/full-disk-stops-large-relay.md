# A full disk stopped a relay for good

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`full-disk-stops-large-relay`,
`full-disk-keeps-relay-from-starting`).

**Showed as.** A relay with 20,000 sources answered 503 from then on, with nothing waiting. One whose backlog had filled the disk
did not start.

**Cause.** The log used up its spare before a third of it was dead, and cleaned only after a commit. A start gave up if it could
not store its distrust, and so did every change that the archive's answers made.

**Fix.** After each rotation the log makes sure of a spare, if need be by moving the oldest file into the empty head. A start, and
such a change, stand in memory if they cannot be stored; the stamp is removed, so the next start distrusts the spool.

**Test.** `TestALargeLogGoesOnWhenItsDiskIsFull` and `TestASpoolThatCannotBeWrittenStillSends`. They failed before.

**Cost and limits.** My first version made a new spare before cleaning, and an older test showed that a steady log then no longer
reused its files.
