# One fast machine delays all new terms (open)

**Found by** an outside test of [the fix for slow clocks](slow-clocks-reopen-past.md), which caused it.

**Showed as.** One machine was 20 or 60 s fast, and ran a node and an agent. Other agents' machines and terms began that much
late, and their first readings waited for `lacuna machines admit`. No figure was wrong.

**Cause.** That fix takes a member's clock and a reading for two witnesses, though they may be one clock.

**Fix.** None yet. With one producer, the nodes see just what they see if the other two clocks are slow. The earlier fix
stays, since its bug changed a complete answer. Letting the other producers outvote a fast one is left to try.

**Test.** `TestKnownIssueOfAFastNodeWithItsOwnProducer` is expected to fail.
