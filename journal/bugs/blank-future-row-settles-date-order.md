# Empty rows for coming days settled the order of dates

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** A dd/mm/yy sheet with its coming days filled in was stored year first: 13/12/26 as 2013-12-26.

**Cause.** A date ruled out every order that put it in the future. That stopped being sound once empty rows were allowed there.

**Fix.** An empty row rules out only the orders that cannot read it. A zero, which is what formulas give for coming days, must lie over a year ahead to rule one out.

**Test.** `TestAnEmptyRowToComeSettlesNoOrder`. It fails without the fix.

**Cost.** A file that only such rows had settled needs `--date-order`. Forecasts [got the same allowance](forecast-settles-date-order.md) later.
