# An added metric was two series

**Found by** an outside test of this round's mends to copy and import. It was in no release.

**Showed as.** A peak of exactly 7,260 for 3,690, over the seam between an addition and its target.

**Cause.** Questions join the sources of one name, and an addition has another.

**Fix.** They join it with its target, as they do an uncounted tail. That alone gave wrong levels, since the two share a slot. A comparison with Prometheus at every second showed it, and the addition's empty scrape now gives way. With `over`, a bucket that ended with that slot was also finished too soon.

**Test.** `one-series-over-each-seam`. The random histories ask only for levels, and so missed it.
