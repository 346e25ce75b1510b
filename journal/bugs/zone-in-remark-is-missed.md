# A zone in a remark, or in plain words, was missed

**Found by** a tester of imports at 9fe1344d.

**Showed as.** Rows were stored as UTC under `All times are New York time` or the heading `TimeCET`, and above `Time zone: America/New_York`.

**Cause.** A city had to be one word, a heading's zone had to stand apart, and lines after the first row counted only as comments and only for later rows.

**Fix.** Those forms are recognised. A zone in any line among or under the rows stops a file that had a time with no zone, unless `--timezone` is given.

Free text cannot all be understood. `Beijing time` names no zone of the database, and a line `Time zone,EDT` right under the header passes for the header. Refusing every capital word before `time` would refuse `Response time`. That stays open: `import/zone-in-unknown-words.py`.

**Test.** `TestAZoneIsHeededWhereverItIsNamed`. It fails without the fix.

**Cost.** A footer that names a zone needs `--timezone`, as a title does.
