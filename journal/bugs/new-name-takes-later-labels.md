# A machine that gave way to a clone got its later labels too early

**Found by** the seeded world, with seed 930007.

**Showed as.** An agent without a link got a label while a clone fed its name. Its readings from before that change then counted under the label, in a complete answer.

**Cause.** It gave the label to the name before it had found that the name was the clone's. Its new name was then declared with the present flags, from the first conflict on.

**Fix.** Any agent that has met another feeder of its name waits for the dispute. A new name begins with the labels that were listed before that, and gets a term where the flags changed. Of two changes within one dispute, the first is still forgotten.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
