# An imported total became a machine

**How it showed.** Rows named `Totale` gave a complete 16 for 8. Under the heading `start_time load`, `1 234` gave 234.

**Cause.** Totals were known only by a list of names. A header was spread over a date and a time wherever the count of fields allowed it.

**Fix.** Figures that are the sums or means of others stop the import, and so does a count of fields that a split number explains too. [Constant subtotals remain](../two-truths/imported-subtotal.md).

**Test.** `TestFiguresThatAreThoseOfOthersStopTheImport`, `TestAValueWithASpaceIsNotCutInTwo`.
