# A fast clock put off a pause's end, a start and a term

**Found by** a tester of clients and connectors at f8b9c46 (`t2/agent-fast-clock-at-boot-makes-false-pause`,
`t2/agent-fast-clock-starts-machine-late`, `t2/agent-fast-clock-postpones-move`).

**Showed as.** With `--trust-shutdowns`, time after a boot was 0, complete. A new machine was missing for its first 5 minutes, and
a moved one counted at its old site for an hour.

**Cause.** Each time came from the agent's clock, and nothing took it back when that was set right.

**Fix.** A step back retracts the end of the pause before this boot. An agent's start is no later than two periods after the
archive's time, and is corrected by the skew. A term, or a return from retirement, does not wait for a source that is further
ahead than the archive takes. I first put the term off until the clock was right, which left a retired machine without a hole.

**Test.** `a pause up to a boot with a fast clock is retracted`, in the agent's `TestStories`, and
`TestAFastClockPutsOffNoStartAndNoTerm`. They failed before.

**Cost and limits.** A clock under 10 minutes ahead still puts a term off by that much, since its readings are saved.
