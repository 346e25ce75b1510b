# The page called a partial total complete

**Found by** a test of the clients at d8c128c0.

**Showed as** a chart and a sheet with a complete 5 for 8, after a restore and before the vouch. The verdict above them said Partial. 0db567d4 has it too.

**Cause.** The page took a group to be either unavailable or listed. A group whose machines may be undeclared is both.

**Fix.** Such series are marked as the answer arrives. Charts draw them without bounds, the map as unknown, and the sheet gives no value.

**Test.** `TestNeitherAPartialTotalNorARoundedOnePassesForExact`, in a real browser, which fails without the fix.
