# A table of sar's that began again landed on the next day

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** `sar >> log` twice in a day, or two activities with one column (`sar -b -d`, `tps`), gave made-up readings on the next day.

**Cause.** One clock followed all rows until the title's date or the start changed, and took every step back for midnight.

**Fix.** Each title starts afresh, and under it each header has a clock of its own that begins at the report's start. So the copies fall on one day, where they are one reading or a conflict. With `--date`, later titles move the day on by their own dates. A table that begins again with no title, and a title that skips days under `--date`, are refused. Starting afresh at every header would be wrong: sar repeats its header amid a table, also after midnight.

**Test.** `TestEachTableOfSarBeginsAtItsTitle`. It fails without the fix.

**Cost.** Several days' reports whose titles were cut out must be imported one by one.
