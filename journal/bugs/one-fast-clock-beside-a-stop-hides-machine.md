# One wrong clock counted while a node was stopped

Also `confirm-believes-one-clock`.

**Found by** a tester of the core at f8b9c46.

**Showed as.** With one node stopped and one clock four minutes fast, the archive's time was four minutes ahead. A new machine began in the future, its readings
were refused, and totals were complete without it. In the same state, `clock confirm` believed one clock that was a day ahead.

**Cause.** Of clocks that were split in halves, the later half counted whenever it was within five minutes. A confirmation took either half of
the clocks in sight, and never counted the members.

**Fix.** The half nearer to the steady time always counts, and a node with no record takes the earlier. A confirmation needs the clocks of at least half of all members.

**Cost.** The clocks cannot be confirmed while most members are down.

**Tests.** `TestOneWrongClockNeverCounts`, which now has steps of four minutes too, and `TestOneClockOfThreeConfirmsNoTime`. Both fail without the fix.
