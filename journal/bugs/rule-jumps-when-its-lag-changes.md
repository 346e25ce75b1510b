# A rule's time jumped when a slower source began or ended

**Found by** a test of the fixes to answers, at ab7575e5.

**Showed as** a false alert when a machine joined, and a missed one ten minutes after a retirement. Both came with the constant lag.

**Cause.** The lag was the longest of any source that was declared, and had not ended ten minutes ago.

**Fix.** A source holds back only the instants from its start on, and lets go gradually after its end. **Part stays open:** a longer lag has to be taken up somehow, so the rule stands still at that start. A second tester showed that it still jumps if the start or the end is declared in the past, as by `retire --at last`. A node keeps nothing between evaluations, so a ramp would need the time of the declaration.

**Test.** `TestARulesTimeDoesNotJump`, which fails without the fix. The tester's script about the retirement now fails in its set-up, since the rule has caught up past the breach before it begins.
