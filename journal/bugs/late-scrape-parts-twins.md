# A late scrape made two series of one that was certain

**Found by** the work on [twins over a seam](twins-over-a-seam-miss-the-truth.md).

**Showed as** [20 .. 120] for the greatest sum, and then a complete 11.

**Cause.** Twins are joined unless a scrape has both, and that scrape can be missing. The bounds allowed only for the joined series.

**Fix.** While a bucket has a hole, the least or greatest sum, count or mean takes the hull of every way to part its twins. For a mean of sums or counts, a parted twin counts as a hidden series that adds nothing.
Complete figures do not change.

**Tests.** `TestBoundsAllowForALateScrapeWithBothTwins` was the expected failure. `TestScrapesWithSeveralTwinsOnlyNarrowAnswers` draws two to four twins, limits of either sign and orders of arrival, and failed before too.
Neither failed for a mean across series, so that part rests on the argument.

**Cost.** Over four twins get bounds from the sums of all their own. Those hold, but widen as further twins arrive: `TestOpenAFifthTwinWidensTheBounds`.

**Wrong guess.** That a mean over time needs nothing, since the joined one lies between the parted ones. The parting scrape brings two samples, where the joined bounds allow for one.

**Not built.** Giving the k-th twin of each scrape to a k-th series would mix two real series in a complete figure. Calling joined twins unknown while a hole lasts would widen answers in plain use.
