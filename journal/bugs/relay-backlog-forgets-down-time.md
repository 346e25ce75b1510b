# Targets that were down left no hole

**Found by** a tester of clients and connectors at f8b9c46 (`t2/relay-backlog-forgets-down-time`,
`t2/relay-down-target-without-label-leaves-no-hole`).

**Showed as.** Totals were complete without a target whose first failures came in one request with its first success, and without
one whose series would have named its machine.

**Cause.** A target that had ever been up was never down, and an `up` without the machine's label was dropped.

**Fix.** Reports count by their times. A target that has never named its machine makes `unnamed@SITE` a tail; one that has is
known by its `job` and `instance`.

**Test.** `a target that was down before it came up is a hole, also in a backlog` and `one that is down and has not named its
machine is a hole in its site`, in the relay's `TestStories`. They failed before.

**Cost and limits.** The relay forgets at a restart which machine a target had named.
