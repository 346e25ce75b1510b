# A narrow band looked like an exact line

**Found by** an outside test of the page at 0db567d4.

**Showed as** a solid line for 25 bounded points.

**Cause.** The band's two solid edges fell on one row of pixels.

**Fix.** A band is at least five pixels high, and its edge is dotted.

**Test.** `TestABandNeitherCollapsesIntoALineNorEndsAtTheChartsEdge`. It fails at 0db567d4.
