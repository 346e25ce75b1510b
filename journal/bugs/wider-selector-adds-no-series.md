# A wider selector added no series, in silence

**Found by** an outside test of this round's mends to copy and import.

**Showed as.** A complete 10 for 30, with status 0.

**Cause.** A profile names only metrics, so nothing showed that more was selected.

**First fix.** The copy compared each target's first and last saved scrapes with the old archive, and ended with an error. Totals stayed wrong, and a series that was only in between went unnoticed.

**Fix.** Each window compares all its saved scrapes, and the series that they lack get a tail with the labels that they share. A shortcut is gone that skipped windows with nothing to fill.
Scrapes by another clock have no twin to compare with. There a series counts as lacking if three scrapes lack it, the old archive has it on both sides of each and has more series of its metric, and no saved scrape [nearby](twins-give-copy-a-false-tail.md) has it.

**Not built.** Storing those series. Two sources would give one metric at once, and nothing could show that their series are disjoint, since a profile names only metrics.

**Cost.** A repeated or resumed copy reads the old archive again, and the saved scrapes too.

**Test.** `more-series-of-a-metric`, `more-series-in-between` and `more-series-than-a-relay-scraped`. The story `outage-before-a-term` had saved an empty scrape where its old archive has a sample, and now saves that sample.
