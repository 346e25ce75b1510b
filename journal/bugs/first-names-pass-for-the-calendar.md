# A first name that agrees with the calendar hides the other series

**Found by** an outside test of the importer at d48dd04. f8b9c46 has it too. The fix in [import-takes-names-for-dates](import-takes-names-for-dates.md) had mended it, and its last repair brought it back.

**Showed as.** A file of December, sorted by the countries `DE`, `ES` and `IT`, was stored as one series: a complete 50 for 10, 50 and 90. So were the probes `mon-1` to `mon-3`, near a Monday.

**Cause.** A column that agreed with the time in the first hundred lines was never looked at again. And any two letters, with any number after them, could be a month or a weekday.

**Fix.** The column stays a label. All its texts that agree with their own row's time count as one name, and any other text as another. A number must be the day or the year.
Two letters are a weekday only when written like `Fr`.

**Tests.** Four cases of `TestAColumnThatMayNameSeriesStopsTheImport` failed without it. The script holds in both its forms.

**Weighed.** Blanking the texts that agree lets `DE` and `ES` pass, since only one name is left. Following one zone through the file would be exact, but daylight saving breaks it.

**Cost.** A row's time is read again whenever such a column's text changes; not measured. Under another heading, a column of months in another language needs `--ignore-column`.

**The next tester** (an outside test at a6bbf45) found two more. Seven files of one series were refused, such as `MO` and `TU` under `weekday`, `Weekend` among weekdays, and a second time that
every other row lacks (`calendar-column-refuses-one-series`, a regression). And two jobs in turns, named only by their start times, were stored as one (`series-named-by-start-time`, also at f8b9c46).
A column whose heading says weekday or month, and whose first rows agree, is now left alone. An empty second time counts as agreeing. A text that comes back within 20 hours, with another in between, is a name:
no part of the time does that. Four more cases of the same test failed without this, and both scripts hold.
