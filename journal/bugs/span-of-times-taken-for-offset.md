# The end of a span was taken for an offset

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** A row of `08:00-08:15` was stored at 16:15.

**Cause.** The text is also a time with the offset -08:15, and offsets were not checked.

**Fix.** A negative offset right after the minutes is judged over the whole file, for each machine: an offset stays as the clock moves on, and a span's end moves. An offset that no zone has is refused too. A check of the offset alone would miss hourly spans.

**Test.** `TestASpanIsNoOffset`. It fails without the fix.

**Cost.** A file whose every row is like `00:00-05:00` after a space needs `--timezone`. If every row has the same span after a `T`, and its end is an offset in use, it is read as ISO 8601 says.
