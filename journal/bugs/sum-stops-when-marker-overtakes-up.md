# A sum stopped when a target's markers overtook its last scrape

**Found by** a tester of the relay's latest fixes, who saw that order from a real vmagent. It was a regression against f8b9c46.

**Showed as.** An exporter was relabelled, and one of its series had left earlier. No later sum was stored while the tester watched.

**Cause.** An `up` counted as the target's return if it was later than the series' own last marker. For that series the last, late `up` was, and the sum waited for further ones.

**Fix.** The marker of `up` begins an absence of its own for a series that is away, so only a later `up` is a return. The script then gives a complete 8.

**Test.** `also if one of its series left earlier` failed before. My first version gave that absence the usual slack, and lost the last scrape.
