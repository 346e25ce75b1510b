# A rule's time jumped when a slower source began or ended

**Found by** a test of the fixes to answers, at ab7575e5.

**Showed as** a false alert when a machine joined, and a missed one ten minutes after a retirement. Both came with the constant lag.

**Cause.** The lag was the longest of any source that was declared, and had not ended ten minutes ago.

**First fix.** A source held back only the instants from its start on, and let go at a sixteenth after its end. A second tester showed that the time still jumped if the start or the end was declared in the past, as by `retire --at last`. And while it stood still, `for` went on counting.

**Fix.** The inventory notes when a past start or end was declared, and the lag goes by that. History that never ran has no say. The lag shrinks by one part in 2,000. A longer lag has to be taken up somehow, so the rule still stands, but nothing is certain meanwhile.

A test of that fix found that a void still made the lag fall at once. It now goes by the declared sources. **Part stays open:** an import that leaves a slower machine unretired counts as its start, so certain alerts resolve for its lag.

**Tests.** `TestNoDeclarationMakesARulesTimeJump` and `TestNothingIsCertainWhileARuleWaitsForASlowerSource`, which fail without the fix.
