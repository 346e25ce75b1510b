# A label that returns strands a relay's first sums

**Found by** the seeded world, with a list that we wrote after a tester's find.

**Showed as.** The first three sums stayed a hole, and the log asked for `--whole-before`.

**Cause.** Not traced. With one change of the label in the backlog, they are stored.

**Fix.** None yet.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
