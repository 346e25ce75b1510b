# Move before first reply splits machine

**Found by** the seeded world, with seed 931082. It fails at a3e1e79a too.

**Showed as.** An agent is stopped before the reply to its first declaration, and started with another `--site`. It becomes `NAME@SITE`. `NAME` stays a tail at the first site until you retire it.

**Cause.** The spool moves only a machine whose listing it has seen.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
