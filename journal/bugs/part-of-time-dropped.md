# A part of a time was dropped or misread

Scripts: `part-of-time-dropped`, `wrong-time-column`, `clock-after-dash-as-offset`, `date-order-ignored`, `date-in-words-ignored`, `kernel-version-as-date`, `repeated-row-in-repeated-hour`. Found by an outside test of the importer at f8b9c46.

**How it showed.** Rows were stored 12 hours early, at another column's time, in the wrong month, or on a day taken from a kernel's release.

**Cause.** Each guess took the first thing that fitted: "date" within "update", a clock as an offset, day first despite the flag, any equal time as the turn of the clocks.

**Fix.** Of two columns of dates, only a heading that says nothing but time decides. A column that may be a clock or AM/PM is added or asked about, and an empty part stops. An offset needs a clock before it. Dotted dates obey `--date-order`. Fields around a clock are joined into a date. sysstat's date is the field after the host. An equal time is the turn only at a pace of about an hour.

**Test.** `TestEveryColumnHeadingAndLineIsAccountedFor` and `TestWhatCouldChangeARowStopsTheImport`.

**Choices and cost.** Rows with a month and no year, as in syslog, are refused: `--date` put them on wrong days after a silence. My first version panicked on every file with only times of day, as I compared an empty list with nil; the existing tests showed it.
