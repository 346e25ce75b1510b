# A year passed for milliseconds

**Found by** a review of the known issues at 448d370c.

**Showed as** a complete answer about 1970 for `query("jobs", "2026", "2027")`. The Prometheus API took a year or a date for seconds.

**Cause.** Only 8, 12 and 14 digits were checked for a date, and only by the native API.

**Fix.** Both APIs refuse 4, 6, 8, 12 or 14 digits that spell a date from 1970 to 2099. The Python client refuses a void whose number lies before 1974.

**Tests.** The refused texts in `wire/units_test.go`, `TestEndpoints`, and `test_a_void_is_previewed_named_and_reversed`.
