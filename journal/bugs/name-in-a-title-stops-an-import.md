# Any name in a title stopped an import, and the town of Reading did not

**Found by** outside tests of [the rule that each word must be known](small-town-is-read-as-utc.md).

**Showed as.** `Tavole report` and `# Source: Tavole` asked for `--timezone`. The heading `Time (Reading)`, and `Reading time` in a column of notes, passed as UTC.

**Cause.** No list of common words has the names of people, firms and hosts. And `reading` counted as a word about times wherever it stood.

**Fix.** An unknown word passes as a name if a third of its line's words are plain, and nothing speaks for a zone: it is no word about clocks, no abbreviation, no listed place, and does not follow `in`, `at` or `site`.
Unlike the two earlier lists of suspects, this passes no line in an unknown language, and no place by itself. `Reading` is no word about times in brackets or in a note.

**Cost.** `Ayr report` is read as UTC, like the same file without a title: it names no zone. So is the heading `Reading time`, which meters write.

**Still open.** Lines in other languages, and `IT` or `MIT`, still ask. Nothing tells those from a zone that the lists lack.

**Tests.** `TestOnlyALineThatMayNameAZoneStopsAnImport` and `TestReadingMayBeATown` failed without the fix. Every line that had to stop still does. `TestOpenACommentInAnotherLanguageStopsAnImport` is expected to fail.
