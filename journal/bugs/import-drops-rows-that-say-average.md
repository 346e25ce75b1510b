# The import dropped readings whose remark said Average

**Found by** a tester of the fixes to import.

**Showed as.** Rows with the severity `Average`, or the kind `mean`, were left out as totals, with exit 0.

**Cause.** The fix of `total-stored-as-reading` took such a word in any column of text for proof of a total.

**Fix.** Such a row stops the import, which names `--ignore-column`. It is passed over only if it says `Total` or `Sum` and has
just a date among rows with times of day.

**Test.** `TestARowThatMayBeATotalIsNotDropped`. It fails without the fix.

**Cost.** These files need a flag that they did not need at f8b9c46. Storing the rows unasked would store true totals as readings.
