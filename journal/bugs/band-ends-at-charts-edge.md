# A band that left the chart ended like a bound

**Found by** an outside test of the page at 0db567d4.

**Showed as** a closed edge at 2,500, with most machines missing.

**Cause.** Only an infinite bound was marked, though the scale leaves out the last bucket on purpose.

**Fix.** Any bound beyond the scale is marked.

**Test.** `TestABandNeitherCollapsesIntoALineNorEndsAtTheChartsEdge`. It fails at 0db567d4.
