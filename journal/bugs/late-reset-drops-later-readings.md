# A late copy of a reset dropped later readings

**Found by** a tester of the core, at 2bba2f6.

**How it showed.** `machines reset` stalled on one link, and succeeded through another node. A producer whose clock was a minute ahead then had ten readings
acknowledged, and a start was planned for the next day. The first copy arrived, dropped the readings and moved the start.

**Cause.** A reset drops only what is ahead, so it was thought to need no ticket. But it dropped what was ahead when a copy arrived.

**Fix.** It takes a ticket, and is judged like the other requests, with its machine as the subject. A failure of replicas or clocks is no verdict, so a retry may
succeed. Without a ticket, a reset that would change something is refused once the machine has been reset before.

**Test.** `TestALateCopyOfAResetDropsNothing` failed before.

**Cost.** A round trip, and one of the 1,024 remembered decisions for each machine that is reset.
