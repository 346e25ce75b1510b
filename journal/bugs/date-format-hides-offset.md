# A date format hid an offset

**Found by:** A tester of the importer at 52bbb4b4.

**How it showed:** Times under `Time (GMT - 5 m/d/y)` were stored as UTC.

**Cause:** `5 m` was taken for a pace of five minutes.

**Fix:** A unit that is followed by a slash or a dot and a letter is no pace, so the import asks for `--timezone`.

**Test:** `TestAHeadingIsAppliedOnlyIfItsZoneIsCertain`.
