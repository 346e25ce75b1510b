# A new sample passed for a retry, or for a twin's copy

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`k11-other-value-passes-for-retry`,
`k11-late-sample-passes-for-twins`).

**Showed as.** Samples of 8 that came again as 40 changed nothing. Late samples of 40 between two of their own sender were dropped
because a twin had given a later one.

**Cause.** Only times were compared, and any twin nearby made a sample a copy.

**Fix.** Every sample that may be a retry becomes an inquiry with its value, and a different value retracts the slot. A sample
whose neighbours are both from its own sender is no copy.

**Test.** `another value at the same time is no retry`, `nor is it after the spool is lost` and `a late sample between two of its
own sender is no twin's`, in the relay's `TestStories`. They failed before.

**Cost and limits.** Each repeated request costs spool entries and a read from the archive. For time older than the 64 remembered
runs, a sample still passes for a copy if a twin has given a later one.
