# A small town in lower case was read as UTC

**Found by** a test of the last mends, at 687d4b27. It was in no release.

**Showed as** an import that took the times under `# as in ayr` for UTC.

**Cause.** Words in lower case passed unless they were on a list of suspects, and so did any name after `by` or `with`.

**Fix.** One rule: a line passes only if each of its words is on a list of common ones, which is model-written. The lists of places, countries and words for clocks are gone, and so are the exceptions for makers and for the file's own words.

**Cost.** An uncommon word in lower case now asks for `--timezone` too. No rule can pass `# Load of Mercury` and stop `# Load of Houston` without a guess, since both are towns.
The list was written with the test's comments at hand, so those say little about how many real ones pass.

**Test.** `TestOnlyALineThatMayNameAZoneStopsAnImport` and `TestNoPlaceOrAbbreviationIsAPlainWord`. Three harmless comments that the first had lost are back, and five more are in `TestOpenACommentWithAnUnknownNameStopsAnImport`.
