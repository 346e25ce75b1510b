# The retry of an aligned scrape retracted its sum

**Found by** the story `aligned scrapes are one, whichever comes first`, which failed once on a busy machine, at 3c7cd51 and the changes after it.

**Showed as.** A right sum became a hole when its parts were sent again. The story mostly passed, because it looked before the retraction arrived.

**Cause.** A sum has the time of the part that comes first. In the retry another came first, 2 ms earlier, and the archive had no reading at that very time.

**Fix.** The inquiry about a sum reaches as far as the parts of a scrape may be apart, at most 50 ms. Its entry in the spool keeps that in its number.

**Test.** `a retry of aligned scrapes retracts only the one with another sum` failed before. It waits for a true retraction, which shows that any false one has arrived.
