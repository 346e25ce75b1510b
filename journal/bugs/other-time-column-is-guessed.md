# Unix time lost to any date, and a zone in words was ignored

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** With `sampled_at` in Unix time and `uploaded` as a date, rows were stored at the upload. A column `zone` that said `Eastern Standard Time` had no effect.

**Cause.** Large figures look like Unix time, so a date always won. Only cells like an offset or an abbreviation counted as zones.

**Fix.** Unless a heading says plainly that the date is the time, the import stops at a column of Unix times that moves, disagrees with the dates, and is within a year of them or headed like a time. A zone in words under a zone's heading needs `--timezone`.

**Test.** `TestUnixTimeDoesNotLoseToADate` and `TestAZoneInWordsStopsTheImport`. It fails without the fix.

**Cost.** A figure that happens to be near the present Unix time needs `--time-column`.
