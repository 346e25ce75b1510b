# An added sum waited at a new label

**Found by** seeds 930598 and 9200794 of the seeded world.

**Showed as** one sum that waited for `--whole-before`, if a target's labels changed within about half a minute after the sum was added.

**Cause.** The relay before the restart may have ignored a whole scrape of some target. So a series that begins just after one of the first sums objects to it, unless its target is in that sum. Under new labels, the target seemed to be another.

**Fix.** A series does not object if it begins only as a target of its exporter ends, whose count has shown that scrape to be whole. The first sums of a new spool already had that rule.

**Test.** The list of this name.
