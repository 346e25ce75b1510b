# Names that look like dates or figures let series mix

Scripts: `import-takes-names-for-dates`, `import-mixes-series-in-stretches`. **Found by** an outside test of the fix in [series-in-turn-mixed](series-in-turn-mixed.md).

**Showed as.** Ports `1/1/10` and `1/1/11`, two MAC addresses, and the users `jan` and `april` took turns, and were stored as one series. That was a regression.
Series that followed each other still mixed if their names were IP addresses or hashes, stood under `availability_zone`, came after four other texts, or stood
only in a pivot table's first row.

**Cause.** To let a column of weekdays pass, I had exempted every column that looked like a part of a time. And a figure was whatever began with a digit.

**Fix.** Such a column passes only if it agrees with each row's time, in some zone. Addresses and hashes are
names. A heading must end in a whole word of time. An empty field before the time stands for the name above it. A text that never comes back makes room for another.

**Tests.** Seven cases of `TestAColumnThatMayNameSeriesStopsTheImport`, and `TestAPivotTableWithSeveralNamesStopsTheImport`, failed without it. So did three ordinary
files that the earlier fix had begun to refuse: months as a spreadsheet writes them, `WAHR` and `FALSCH`, and `success` and `timeout`.

**Tried, and cost.** My first fix let such a column pass if each text took a day to come back. The next tester read two ports twice a day (`import-still-takes-names-for-dates`);
four more cases of that test failed, and asking the row's time replaced that rule. If every followed text could make room, a file with only two rounds of many names would pass, so the first three stay. Words for the weather, and a
process's id or core, still need `--ignore-column`.
