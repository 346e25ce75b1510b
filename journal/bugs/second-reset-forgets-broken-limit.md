# A second reset forgot a broken limit

**Found by** a tester of the fixes to writes, at 25c83aa.

**How it showed.** A machine with a limit of 64 had run 200. A first reset kept the limit broken. After another 200 ahead and a second reset, a hole's upper bound fell to 64.

**Cause.** A remembered outlier was kept only if it lay beyond all stored values. A reading ahead could so hide one that was carried over, declared or expired.

**Fix.** A stream notes that it was told its outliers, by a reset or a declaration. Then, or if some of its time has expired, a reset carries them all over.
Carrying them always would be simpler, but nodes remember a broken limit at once, so the new term would be unbounded after any such reading ahead.

**Tests.** `TestAResetKeepsTheOutliersThatAReadingAheadMayHide`, and the second round of `TestAResetCarriesOverOnlyTheLimitsThatStayingReadingsBroke`, failed without the fix.

**Cost.** In those streams, a limit that only a dropped reading broke stays broken until it is widened or taken back.
