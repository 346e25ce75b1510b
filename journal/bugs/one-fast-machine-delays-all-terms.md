# One fast machine delays all new terms

**Found by** an outside test of [the fix for slow clocks](slow-clocks-reopen-past.md), which caused it.

**Showed as.** One machine was 20 or 60 s fast, and ran a node and an agent. Other agents' machines and terms began that much
late, and their first readings waited for `lacuna machines admit`. Meanwhile a total by a new label was a complete 0 for 8.

**Cause.** That fix takes a member's clock and a reading for two witnesses, though they may be one clock.

**Fix.** That fix is undone. It took one wrong clock to give a wrong figure at any site, and the old bug takes two, or an outage too.

**Test.** The tester's script holds again. The code that it showed is gone, so no test of ours can fail for it.
