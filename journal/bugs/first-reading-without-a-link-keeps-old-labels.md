# An agent's first reading without a link kept the old labels

**Found by** a record of real agents whose flags changed at random times. The fifth version does not have it.

**How it showed.** An agent was started with another `--label` and no link. In 3 of 12 such starts, its first reading counted under the old label, in complete totals.

**Cause.** A starting agent waits for up to a quarter of a period to compare its clock with the archive's, and still takes the reading of a slot that begins meanwhile. Without a link it waits all of that time.
The spool dated the new labels from the slot after the wait. No test saw that, since the stories call `Announce` and `Tick` themselves, and so never wait.

**Fix.** The agent tells the spool the time of its first reading, and the labels count from that slot.

**Test.** The story "a slot begins while a starting agent waits for the archive's time" runs the agent's own loop, and fails without the fix. With real programs, 36 of 36 starts are now right.
