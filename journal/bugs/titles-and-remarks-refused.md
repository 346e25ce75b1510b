# Any comment stopped an import of times without a zone

**Found by** a rerun of an earlier outside test at 0db567d4.

**Showed as.** `# a remark` "may name" a zone. Measurements such as `CPU usage [MHZ]` passed for names of series.

**Cause.** A line passed only if each of its words was on a short list.

**Fix.** Words in lower case pass, unless they name a zone, a country or a city of the tz database, or speak of clocks. Words with a capital must be known. Two lists of suspects alone read local times as UTC ([1](title-names-zone-read-as-utc.md), [2](title-with-city-or-offset-is-read-as-utc.md)).
So a comment with an unknown name still asks for the zone, which is open. That missed small towns in lower case, so [now each word must be known](small-town-is-read-as-utc.md).

**Test.** `TestOnlyALineThatMayNameAZoneStopsAnImport` and `TestUnitsInCapitalsHeadMeasurements`. `TestOpenACommentWithAnUnknownNameStopsAnImport` is expected to fail.
