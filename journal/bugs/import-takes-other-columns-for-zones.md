# The import took ordinary columns for zones

**Found by** a tester of the fixes to import.

**Showed as.** "column 3 may hold the times' zone" for `hertz`, `ozone` and `thermal_zone0`, and for words such as GET and TEST.

**Cause.** Headings were matched inside words, and any few capitals that end in T or Z passed for a zone in any column.

**Fix.** Headings are matched by whole words. Capitals under another heading, away from the time, count only if they are a listed abbreviation.

**Test.** `TestOtherColumnsAreNoZones`. It fails without the fix.

**Cost.** An abbreviation that is not listed goes unnoticed in such a column.
