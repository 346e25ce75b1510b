# One fast machine delays all new terms

**Found by** an outside test of [the fix for slow clocks](slow-clocks-reopen-past.md), which caused it.

**Showed as.** One machine was 20 or 60 s fast, and ran a node and an agent. Other agents' machines and terms began that much
late, and their first readings waited for `lacuna machines admit`. Meanwhile a total by a new label was a complete 0 for 8.

**Cause.** That fix takes a member's clock and a reading for two witnesses, though they may be one clock.

**Fix.** That fix was undone. The one in its place refuses nothing, and lets the sender's clock outvote the two.

**Test.** `TestAMachineBeginsAtTheTrueTime`, with a fast node and its own producer.
