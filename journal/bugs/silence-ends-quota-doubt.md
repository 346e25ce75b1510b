# A refused machine's silence ends its doubt

**Found by** a test of the mends to the relay and the spool, at 19aa9cf0.

**Showed as** complete totals without the machine, where a declared one would have a tail.

**Cause.** That of [the relay's restart](relay-restart-ends-quota-doubt.md).

**Open.** The script of that bug stands for both.
