# A day's summary was taken for a reading, and a rare zone was ignored

**Found by** an outside test of the importer at 2bba2f6, as two leads.

**Showed as.** Among rows with times of day, one with only a date and the remark "Daily total" or "Max" was stored at midnight. A column that said `NOVT` or
`WITA`, apart from the time and under an unknown heading, was ignored.

**Cause.** A remark had to be one word of a short list. The list of rare zones, which keeps `GET` and `TEST` from passing for zones, lacked some.

**Fix.** Such a row stops the import if its remark has any word of a summary in it. The zones were added.

**Test.** Four cases of `TestWhatCouldChangeARowStopsTheImport` failed without it.

**Tried.** Stopping at every row with only a date would refuse spreadsheets that write midnight so. Georgia's `GET` cannot be added: the test of other columns failed at once.
