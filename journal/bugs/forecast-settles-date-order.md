# A forecast settled the order of dates

**Found by** a tester of imports at 9fe1344d.

**Showed as.** A dd/mm/yy sheet with figures for next month was stored year first.

**Cause.** Only empty rows and zeros were allowed to lie ahead, so a forecast ruled the true order out.

**Fix.** Any row must lie over a year ahead to rule an order out. That removes the special case of zeros.

**Test.** `TestAForecastSettlesNoOrder`. It fails without the fix.

**Cost.** A file that only such dates had settled needs `--date-order`. A forecast for over a year ahead looks just like a past date in another order, and still rules its own out. That stays open: `import/far-forecast-settles-date-order.py`.
