# Fast nodes made readings count under the old labels

**Found by** an outside test of clocks at 0db567d4.

**Showed as.** With two nodes a minute ahead, the old rack had a complete 8 for 0.

**Cause.** The term began by the archive's time, and the readings bore the agent's.

**Fix.** That of [a change without a link](offline-relabel-counts-under-old-labels.md): the term begins at the first reading. It came back once, when a change that no reading had followed yet was left to the ordinary request for a term. That now happens only if the clocks agree.

**Test.** Those of that bug. Only the script on real programs has shown it with fast clocks.
