# A reset left terms that no declaration could give

**Found by** a tester of the fixes to writes, at 70716c4. No release has the bug.

**How it showed.** A stream started five minutes after its machine, and its only reading lay in the future. After a reset, a restore
refused the machine, since term 1 ended before it began, and brought back none of its readings.

**Cause.** A reset builds terms without going through a declaration, and a restore declares them. With no reading to keep, `cut` ended the term
a millisecond after the machine's start, before any stream had started.

**Fix.** The term ends no earlier than its first stream starts. Three more ways to such a listing are closed:

- A machine whose own start was still ahead got a `since` before it. The start moves back, in all terms alike.
- A stream whose own end lay between now and the new `since` was carried into a term that begins after that end. It stays behind.
- A stream that starts and ends after its term's end had its start moved back, and so gained slots beyond the term. It keeps its start.

**Test.** `TestTheListingAfterAnyResetCanBeDeclared` (inventory) resets random machines twice, and declares each listing in an empty inventory.
It failed without the fix, on the first of the three. The second came from reading. The third showed once the others were fixed, in runs of 5,000
machines; the test keeps 600, for time. It has no waiting readings and no histories.

**What went wrong on the way.** The third was first fixed by looking at the stream's first term alone. Other seeds showed such an end in a later term.

**Cost.** None on the path of writes or questions.
