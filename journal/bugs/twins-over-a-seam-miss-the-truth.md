# A late scrape made one series of two that were certain

**Found by** an outside test of the core at a3e1e79a.

**Showed as** [20 .. 40] for `over=max`, and then a complete 10. It came with [the fix that joins twins](exporter-drops-label-splits-series.md).

**Cause.** A tally took its identity from the term of its last stored sample. A late scrape moved that into the next term, where it had a twin.

**Fix.** The identity comes from the inventory alone: a series' group, and its labels less those that any term of the bucket fixes to the same value.

**Still open.** Twins are not joined if a scrape has both, and that scrape can be late too. A sum or count across series allows for it, through what the hole may hide. The other reductions can miss: `TestOpenALateScrapeWithBothTwinsPartsThem`. Two ways were thought through, and neither was built. Giving the k-th twin of each scrape to a k-th series depends on no other scrape, but mixes two real series in a complete figure, where they differ in a label that the machine has changed. Treating joined twins as unknown while a hole lasts widens answers as scrapes arrive, in plain use. What should work is the hull of all ways to part them, for which cells have no operation yet.

**Tests.** `TestLateScrapesOfTwinsOnlyNarrowAnswers` draws labels, seams and orders of arrival, and failed without the fix.

**Cost.** None is known. Only targets whose labels change, or whose series repeat a fixed label, do more work.

On paper, that hull needs no new kind of cell. For `min` and `max`, each twin counts as certain, with the hull of its bounds alone and joined. For `avg`, one source is certain and the other twin is optional. Its lower bound is the lesser of the joined one, and the sum of the parted ones less the least that an optional source adds. Three or more twins take every subset. This has not been built.
