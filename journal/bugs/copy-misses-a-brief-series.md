# A copy beside a scraping relay missed a brief series

**Showed as** a complete peak of 5 for 8, with status 0.

**Cause.** A target does not record its selectors. A series counted as left out only if three saved scrapes lacked it, or 16 between others that had it.

**Fix.** Both thresholds are gone. A series that the saved scrapes have passed over gets a tail, even if the old archive has it once. Only a saved scrape just before or after excuses a miss.

**Cost.** A series that really lived between two of the relay's scrapes looks the same, and gets a tail too, unless the copy is given `--same-selectors`. Recording the selectors would tell the two apart.
We did not build that: each change of a matcher would begin a term, as would the upgrade. Judging by which labels vary would have been a guess.

**Tests.** The stories `one-scrape-of-a-series-beside-a-relay` and its two neighbours.
