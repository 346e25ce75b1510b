# An expression at time 0 dropped the connection

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** `vector(1)` at time 0 or before got no reply, and the log said nothing.

**Cause.** Counting the instants before an endless time overflowed. The HTTP server logs panics at the debug level.

**Fix.** The count compares before it subtracts. A panic in any endpoint is logged as an error, and gets a 500.

**Test.** `TestAnExpressionAtTheBeginningOf1970` and `TestAPanicInAnEndpointGetsAReply`. Both fail without the fix.
