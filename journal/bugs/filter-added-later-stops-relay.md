# A filter on unselected exporters stopped their whole sender

**Found by** a test of the mends to the relay and the spool, at 19aa9cf0.

**Showed as** 503 within a minute of a reload that drops `go_*`.

**Cause.** `isSpare` spared the short scrapes of an exporter with nothing selected only if none had ever been whole.

**Fix.** That condition is gone.

**Test.** Its script in `e2e/known`, which fails without the fix.
