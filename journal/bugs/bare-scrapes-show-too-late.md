# Totals lacked a machine with bare scrapes after they had settled

**Found by** the seeded world, with seed 920847.

**Showed as.** Only the `up` and the count of a new machine's scrapes came. Answers lacked it for 45 s at an interval of 10 s.

**Cause.** To rule out a filter that had just been taken away, the relay waited for two more scrapes than it needed.

**Fix.** It waits for the scrape after the last that the filter can have met, and for the usual settling time.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
