# A heading with UTC and a remark lost to --timezone

**Found by:** A tester of the importer at 52bbb4b4.

**How it showed:** Under `Time (UTC, site Berlin CET)` or `Time (UTC - 60 min)`, with `--timezone Europe/Berlin`, times in UTC were stored an hour early. `Time (no UTC)` and `TimeNonUTC` were stored as UTC.

**Cause:** The remark left the zone open, and any `--timezone` settled an open zone. Only `not` and `non`, as words of their own, counted as a denial.

**Fix:** Each mention of UTC in the time's heading must fit the zone of the flag: as its offset, as a denial, or as a name such as `GMT/BST`. Otherwise the import stops and says what to do. `--timezone UTC` is always accepted. A first attempt listed the headings that mean UTC, and so covered only those tried. The cost: an offset in an unknown spelling must be taken out of the heading, even with the right place.

**Test:** `TestAPlaceDoesNotOverruleAHeadingThatMaySayUTC`. `TestAHeadingIsAppliedOnlyIfItsZoneIsCertain` had expected Berlin to be accepted under six headings such as `(GMT - 05:00)`. It now expects a refusal for Berlin, and the right times for a zone that fits.
