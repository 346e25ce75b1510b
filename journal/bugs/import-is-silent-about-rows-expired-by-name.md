# An import was silent about rows before a name's horizon

**Found by** an outside test of imports at 0db567d4.

**Showed as.** Nothing was saved, and the status was 0.

**Cause.** The survey asked for the horizon of a name that was not yet set.

**Fix.** It asks for that of `--metric`.

**Tests.** `TestRowsBeyondTheRetentionOfTheirName`.
