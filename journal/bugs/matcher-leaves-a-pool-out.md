# A matcher leaves a pool out

**How it showed.** A roster listed two members, of which one was cut off before it was declared. The site's total was rightly wide. But the total of the two by name was complete without the second, and so was that of their rack.
A member whose first visit was lost, and which came again later, had a complete answer about that first visit.

**Cause.** A list of names included the pool only for a member that had ended. And the pool's machine had the relay's `--label`, though members with agents have labels of their own.

**Fix.** A list of names includes the pool for every unknown name and every member. The plan drops it only if all those are declared throughout the range. With a command for the roster, the pool has no labels but its own.

**Test.** `TestAStoppedAgentEndsItsMachineAndTheRosterEndsAKilledOne`
