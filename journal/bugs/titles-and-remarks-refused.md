# Any comment stopped an import of times without a zone

**Found by** a rerun of an earlier outside test at 0db567d4.

**Showed as.** `# a remark` "may name" a zone. Measurements such as `CPU usage [MHZ]` passed for names of series.

**Cause.** A line passed only if each of its words was on a short list.

**Fix.** That list is longer. A comment in other words is still refused, which is open. A list of suspect words in its place [read local times as UTC](title-names-zone-read-as-utc.md).

**Tests.** `TestOnlyALineThatMayNameAZoneStopsAnImport` and `TestUnitsInCapitalsHeadMeasurements`.
