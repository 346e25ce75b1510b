# An import cut a number at its decimal comma

**How it showed.** `10:01:00 -18,1` was stored as 1, 18 hours late.

**Cause.** Commas won whenever they made a row, and `-18` passed for an offset.

**Fix.** Unless a header has the commas, the import asks for `--separator`.

**Test.** `TestADecimalCommaBetweenSpacesPartsNoColumns`.
