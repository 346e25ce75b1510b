# Times of day landed on the wrong day

Scripts: `times-of-day-wrong-day`, `first-row-after-midnight`. Found by an outside test of the importer at f8b9c46.

**How it showed.** Rows that were grouped by machine, newest first or out of place moved on by a day. A run of sar that began before midnight was a day early.

**Cause.** Any step back of over an hour was midnight, across machines. The time in sar's header was not looked at.

**Fix.** Each machine is followed by itself, and only a step back of 12 hours or more is midnight. Other disorder stops the import. Under sysstat's title the rows are known to be in order, and begin at the header's time.

**Test.** `TestEachMachineHasItsOwnMidnight`, `TestEveryColumnHeadingAndLineIsAccountedFor` and `TestWhatCouldChangeARowStopsTheImport`.

**Choices and cost.** A log of office hours over several days, without dates, is refused. A silence of a whole day [cannot be seen](silent-day-in-times-of-day.md) in such a file.
