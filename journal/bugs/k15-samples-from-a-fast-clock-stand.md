# Readings from a fast clock stood after it was set right

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`k15-samples-from-a-fast-clock-stand`).

**Showed as.** A sender 15 s ahead stored 40 for times at which 8 jobs ran. The true samples passed for retries.

**Cause.** Times up to 10 minutes ahead are taken, and nothing took them back.

**Fix.** The relay retracts a slot for which another value comes. The agent retracts the time to which its clock had jumped, when
that is set right.

**Test.** `another value at the same time is no retry`, and the agent's story `a clock that is a little ahead`, which now demands
the retraction. They failed before.

**Limits.** For a clock that stays wrong, see [steadily-fast-clock-shifts-readings](steadily-fast-clock-shifts-readings.md).
