# An offset in an unknown spelling was taken for UTC

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** Rows under `Time (UTC + 2)`, `(UTC+5.5)` or `(GMT/BST)` were stored as UTC, even with the right `--timezone`. `Etc/GMT+5` got the wrong sign.

**Cause.** A heading whose offset did not match fell through to the test for the word UTC, and a heading in UTC outranks the flag.

**Fix.** UTC or an offset is applied only if nothing else in the heading qualifies it: another offset, another zone, words such as DST, or, beside an offset, a city whose clocks change. Otherwise the import stops, and `--timezone` decides. Parsing more spellings was rejected, as each new one would fall through again.

**Test.** `TestAHeadingIsAppliedOnlyIfItsZoneIsCertain`. It fails without the fix.

**Cost.** Such headings need the flag. A heading that says plainly UTC still outranks it, since the flag is for times that name no zone, and one command may have files of both kinds.
