# A late scrape made one series of two that were certain

**Found by** an outside test of the core at a3e1e79a.

**Showed as** [20 .. 40] for `over=max`, and then a complete 10. It came with [the fix that joins twins](exporter-drops-label-splits-series.md).

**Cause.** A tally took its identity from the term of its last stored sample. A late scrape moved that into the next term, where it had a twin.

**Fix.** The identity comes from the inventory alone: a series' group, and its labels less those that any term of the bucket fixes to the same value.

[A late scrape that has both twins](late-scrape-parts-twins.md) was mended later.

**Tests.** `TestLateScrapesOfTwinsOnlyNarrowAnswers` draws labels, seams and orders of arrival, and failed without the fix.

**Cost.** None is known. Only targets whose labels change, or whose series repeat a fixed label, do more work.
