# A body of remote write 1.0 passed for an empty one of 2.0

**Found by** a tester of clients and connectors at f8b9c46 (`t2/relay-v1-body-as-v2-is-dropped`).

**Showed as.** 204, and nothing stored.

**Cause.** Its field is unknown to 2.0, and was skipped.

**Fix.** It gets 400.

**Test.** `TestVersion1IsNotTakenForAnEmptyVersion2`. It failed before.
