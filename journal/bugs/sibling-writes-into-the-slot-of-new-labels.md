# A relay's own reading blocked the term of its new labels

**Found by** the seeded world, with seed 78.

**Showed as.** A relay got a label between two requests of a scrape, without a link. Its readings went to a stand-in, and totals stayed incomplete.

**Cause.** One source began the labels in that scrape's slot, and another after it. The second sent its reading, so the old term could no longer end there.

**Fix.** A source also holds back the slot before its own new labels, until they have a place.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
