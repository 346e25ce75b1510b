# A rollback to a suspension passed for a pause

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`k14-rollback-to-suspension-passes-for-pause`).

**Showed as.** A virtual machine ran on without a link and was rolled back. That time was 0, complete.

**Cause.** The kernel's clocks were trusted, and they are rolled back too.

**Fix.** A suspension is a tail unless `--trust-shutdowns` is given.

**Test.** `a suspension is unknown, since the machine may have been rolled back to it`, in the agent's `TestStories`. It failed
before.

**Cost and limits.** Four older stories that need a pause now give the flag. With it, the operator's word stands, and no check on
the machine can replace that.
