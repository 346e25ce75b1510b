# The Python client's void until "now" ended hours off

**Found by** an outside test of clients at a3e1e79a.

**Showed as.** On a host in Berlin it also voided the next hour, whose totals were complete without the machine.

**Cause.** The times must be absolute, but pandas also reads "now", "today" and "12:00", by the host's zone, and guesses at 03/04/2026.

**Fix.** Text that does not begin with a year is refused.

**Test.** `test_a_void_is_previewed_named_and_reversed`, which failed without it.
