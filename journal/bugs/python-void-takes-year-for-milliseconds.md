# The Python client's void took a year for milliseconds

**Found by** an outside test of the clients at d8c128c0.

**Showed as.** `start="2027"` reached back to 1970.

**Cause.** Any text of digits was a Unix time.

**Fix.** Four digits are a year, and eight a date.

**Test.** `test_a_void_is_previewed_named_and_reversed`.
