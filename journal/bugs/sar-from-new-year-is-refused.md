# Reports of sar's from 1 January were refused

**Found by:** A tester of the importer at 52bbb4b4.

**How it showed:** With `--date 2025-01-01`, titles such as `01.01.2025` and `02.01.2025` asked for `--date-order`.

**Cause:** The first title reads the same both ways, and titles lacked the rule that dates with dots have the day first.

**Fix:** Titles follow that rule where the flags leave the order open.

**Test:** `TestSarsTitlesWithDotsHaveTheDayFirst`.
