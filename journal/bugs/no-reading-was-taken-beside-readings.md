# "No reading was taken" stood beside 120 stored readings

**Found by** a tester who compared the commands' output with a truth of its own. f8b9c46 has it too.

**How it showed.** `query --then last --across max`, for a machine that was off at the bucket's end, printed `120  complete: no reading was taken`. The figures were right.

**Cause.** The table and the page's tooltip gave that one reason for every complete cell without a value.

**Fix.** Both say "no value" if the cell has stored readings.

**Tests.** `TestACellWithoutAValueDoesNotDenyItsReadings`, and the part of `TestPageSaysNothingFalse` with that name, failed before. The script holds.
