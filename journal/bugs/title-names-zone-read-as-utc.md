# Times under a comment that named their zone were read as UTC

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 1 for 50, under twelve comments such as `Zürich` and `E.S.T.`.

**Cause.** A line was refused only if it had a word from a list of suspects.

**Fix.** At first a line passed only if each word was known to be harmless, which refused most comments. The suspects are [back](titles-and-remarks-refused.md), whatever their case and accents.

**Test.** `TestOnlyALineThatMayNameAZoneStopsAnImport` failed before.
