# Any comment stopped an import of times without a zone

**Found by** a rerun of an earlier outside test at 0db567d4.

**Showed as.** `# a remark` "may name" a zone. Measurements such as `CPU usage [MHZ]` passed for names of series.

**Cause.** A line passed only if each of its words was on a short list.

**Fix.** A line passes unless it has an offset, an abbreviation, a place or a word for clocks. A first such list [read local times as UTC](title-names-zone-read-as-utc.md), since it needed exact spellings. This one folds case and accents, and takes its places from the tz database and from the names of all countries in twelve languages. A zone that is named only by a small town, or in a language that the list lacks, is still missed.

**Test.** `TestOnlyALineThatMayNameAZoneStopsAnImport` and `TestUnitsInCapitalsHeadMeasurements`.
