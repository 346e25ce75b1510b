# The released restore tripped over a backup's empty tail

**Found by** a tester of the fix for [the count at a term's first hole](restore-loses-mark-after-seam.md), which had caused it.

**How it showed.** f8b9c46 restored this version's backup with exit 1, and a complete pause became a tail.

**Cause.** It took the empty tail for one whose end begins an epoch, and so replaced that epoch's count by 0.

**Fix.** The file has the count as a gap that ends at time 0, which f8b9c46 passes over as expired (`backup/anchor.go`). It restores what it would from its own backup, and this version gets the count.

**Weighed.** At first the changelog only warned of it. A field in the header would make f8b9c46 refuse the file, but the header comes before any count is known, so it would refuse every backup with terms.

**Test.** `TestAFileHasTheCountAtASeamInAFormThatEarlierRestoresPassOver` failed before. The script passes with f8b9c46 itself.
