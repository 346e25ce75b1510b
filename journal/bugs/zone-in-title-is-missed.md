# A zone in a title was missed

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** Rows under `# Times are in CET.`, `timezone:CET`, a quoted place, `MEZ` or `W. Europe Standard Time` were stored as UTC.

**Cause.** Only whole words between a few marks were looked at. A title with a bare quote was no CSV record, and was not looked at at all.

**Fix.** Titles are also searched as free text: for abbreviations between any marks, zones in words, and anything but UTC after a label such as `timezone`. Any `--timezone` settles these. Taking every signed number near UTC for an offset was tried, and refused `from -5 to 40 degrees`.

**Test.** `TestAZoneInWordsStopsTheImport`. It fails without the fix.

**Cost.** Some titles that speak of another time than the rows' need the flag. The words known are English, with a few German, French and Spanish ones.
