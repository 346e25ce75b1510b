# One time after the year 9999 stopped a Producer's source for good

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`producer-stuck-after-one-absurd-time`).

**Showed as.** After one reading with milliseconds taken for seconds, every later one got `ErrSlotUsed`.

**Cause.** The counter moved there. The archive refuses such a time as `invalid`, and only `future` brings a counter back.

**Fix.** `Record`, `RecordExact`, `Lose` and `Idle` refuse the time before the counter moves.

**Test.** `TestAnImpossibleTimeLeavesTheCounterAlone`, which failed before.
