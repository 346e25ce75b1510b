# Any comment stopped an import of times without a zone

**Found by** a rerun of an earlier outside test at 0db567d4.

**Showed as.** `# a remark` "may name" a zone. Measurements such as `CPU usage [MHZ]` passed for names of series.

**Cause.** A line passed only if each of its words was on a short list.

**Fix.** A line now stops the import only if something in it may name a zone: a word for clocks in some twenty languages, an abbreviation, an offset, a place, or letters that are not Latin. Headings keep the strict rule. A zone that is named in none of these ways is read as UTC, which the summary states.

**Tests.** `TestOnlyALineThatMayNameAZoneStopsAnImport` and `TestUnitsInCapitalsHeadMeasurements`.
