# Times under a comment that named their zone were read as UTC

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 1 for 50, under twelve comments such as `Zürich` and `E.S.T.`.

**Cause.** A line was refused only if it had a word from a list of suspects.

**Fix.** It passes only if each word is known to be harmless, and it has no offset.

**Test.** `TestOnlyALineThatMayNameAZoneStopsAnImport` failed before.
