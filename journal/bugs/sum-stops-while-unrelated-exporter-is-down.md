# A down target without series: missed or not

`sum-stops-while-unrelated-exporter-is-down` and `sum-omits-down-module`. Both are open.

**Found by** a tester of the relay's latest fixes, with a real Prometheus.

| a target that has no series in the sum is down | the relay | which is wrong if |
|---|---|---|
| and has an instance of its own | stores no sum of its machine | it never has the metric. f8b9c46 gave a complete 5 |
| and shares its instance with one that has series | stores the sum without it | it has a part: a complete 5 for 8, as at f8b9c46 |

**Why no rule is right.** Each has a twin history with the same requests and the opposite truth. For the first it is the story `nor one that has long been up without a series`,
whose exporter is idle, fails, and returns with 3. For the second it is `nor any sum of it`, whose module never works. Only the exporter knows, and it is down.

**Weighed, and not built.** Excusing a target that was up and never had a series brings back the wrong sum of that first story, so [the fix that caused the first row](sum-omits-down-exporter-after-relabelling.md) stays.

**Tried, and failed: storing such sums with their time retracted.** A sum that lacked only targets without series was stored when the relay gave up on it, so that a twin could still fill the hole, and its scrape was retracted.
The test had 2,400 scrapes, and an idle exporter that failed in every sixth. The readings that were kept rose from 2,000 to 2,396, but those that counted fell from 2,000 to 1,300:
a source keeps 256 retracted spans, and joining them took right sums for good. No answer gains from it either, so it is dropped.

The tester also saw the second row with a module that had series, and failed from a relabelling on. [That is mended](part-passes-to-the-wrong-target.md).
