# A table of sar's that was repeated after a restart landed on the next day

**Found by:** A tester of the importer at 52bbb4b4.

**How it showed:** A report ended in a restart, and a later one of the same day was appended without its title. Its rows were stored a day late.

**Cause:** Any restart after the last row was taken to mean that the table goes on.

**Fix:** The header must follow the restart within an hour. Otherwise a table that begins again is refused. That also refuses a true continuation past midnight whose first record comes later. A restart in the hour before the repeated header still looks like a continuation: a report that goes on past midnight has the same form. That is open, as `sar-repeated-after-late-restart`.

**Test:** `TestARestartDoesNotExcuseARepeatedTable`.
