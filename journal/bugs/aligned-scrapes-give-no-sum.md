# A sum over exporters that vmagent aligns was seldom stored

**Found by** a tester of the fixes to the relay, as a lead.

**Showed as.** Four machines had three exporters each, under vmagent with `scrape_align_interval`. No sum of 48 scrapes was stored for any of them.
f8b9c46 stored those of the one machine whose times happened to be equal, and for the others only 14 sums, all wrong and complete.

**Cause.** vmagent stamps each target by its clock, so aligned scrapes were up to 7 ms apart. The relay took each time for a scrape of its own, which never became whole.

**Fix** (`relay/together.go`). A part, or an `up`, takes the time of a sum of its sender that lies within a hundredth of the interval and 50 ms.
A target may be relabelled between two such times and would count twice, so a sum with a moved part and a series that has just begun stays unknown.

**Tests.** Five of the six `storiesOfAlignedScrapes` failed before. The sixth shows that scrapes a second apart are still not added up.

With the fix, the same run stored 161 of the 172 scrapes in which all exporters were up, and no wrong sum. Under twin vmagents it stored all.

**A wrong guess.** The first run with the fix still stored few. The test's exporter took only five connections at once, so aligned scrapes timed out. The figures above are from one that takes 128.

**Cost and limits.** The first scrape of such a sum is unknown, and so is each in which a series begins or returns. A sum has the time of the part that came first. If all parts
of an older sum are sent again in another order, it can get another time, and that slot is then retracted. That is by reading.
