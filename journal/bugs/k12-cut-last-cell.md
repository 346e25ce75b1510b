# A cut last value was stored

Scripts: `k12-cut-last-cell`. Found by an outside test of the importer at f8b9c46.

**How it showed.** The last row's 145 was cut to 14, with no line end, and 14 was stored.

**Cause.** The importer guessed from the field's length whether it was cut.

**Fix.** A last row with no line end whose last field is used, and not quoted, stops the import and names `--short-rows`. The guess is deleted, with its test.

**Test.** `TestWhatCouldChangeARowStopsTheImport`.

**Choices and cost.** Leaving the row out would lose a good row of every file saved without a last line end, with exit 0, so it stops instead. The script's control needs `--period`, like any first import; a copy with that flag was used.
