# The values came from another column

Scripts: `wrong-value-column`, `cpu-number-stored-as-value`. Found by an outside test of the importer at f8b9c46.

**How it showed.** Row numbers, a processor's number or a neighbouring series were stored, with exit 0.

**Cause.** The choice was narrowed to columns with plain numbers in the first 100 lines, and a heading like the metric won in any case of letters.

**Fix.** A column is chosen only if no other could be meant. One whose cells begin with a number is a rival. One that is empty at the top is watched to the end of the file. Among rivals only the metric's exact name, or `value`, decides, and not if both are there.

**Test.** `TestTheValueIsChosenOnlyIfNoOtherColumnCouldBeMeant`.

**Choices and cost.** Counting every empty column as a rival would have refused files with an empty column of remarks, so these are watched instead. `Time,Load,Other` with `--metric load` needs `--value-column`.
