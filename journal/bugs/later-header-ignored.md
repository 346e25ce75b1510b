# Lines were taken for what they were not

Scripts: `later-header-ignored`, `later-header-adds-column`, `comment-taken-for-header`, `header-over-wrong-fields`, `hash-row-dropped`, `total-stored-as-reading`, `unquoted-comma-cuts-value`, `joined-files-split-machine`. Found by an outside test of the importer at f8b9c46.

**How it showed.** Another column was stored, a machine was dropped or split, a total became a machine, and 1,250 became 1.

**Cause.** A line that matched no list was a remark, the later of two headers won, any # began a comment, and empty fields at the end were always forgiven.

**Fix.** A line of words with a name for each column is a header, and the free columns are judged again under it. A plain header wins over a comment. Between spaces, the time's heading must stand over the time. A line with # that has a time and a value is a row or stops. Totals are looked for in the machine's column and in remarks. Extra empty fields need the header or every row to have them. A byte-order mark is taken off each line.

**Test.** `TestEveryColumnHeadingAndLineIsAccountedFor` and `TestWhatCouldChangeARowStopsTheImport`.

**Choices and cost.** A remark with exactly as many words as there are columns needs a # before it.
