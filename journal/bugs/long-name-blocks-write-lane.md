# A name of 4 MB was hashed for each fact

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A binary write of 200,000 readings for a machine name of 4 MB got no reply in 20 s, and another site's live
writes got 429 meanwhile.

**Cause.** The name is sent once, and was looked up again for each fact.

**Fix.** The decoder keeps 256 bytes of a name, one more than any declared name has. Its facts are refused as unknown, as
before, and the rest of the write is saved.

**Test.** `TestANameThatIsTooLongIsDecodedShortAndStillTooLong`. It fails without the fix.

**Tried, and cost.** Refusing the whole write as malformed would have cost a producer its sound readings.
