# A down target without series: missed or not

`sum-stops-while-unrelated-exporter-is-down` and `sum-omits-down-module`. Both are open.

**Found by** a tester of the relay's latest fixes, with a real Prometheus.

| a target that has no series in the sum is down | the relay | which is wrong if |
|---|---|---|
| and has an instance of its own | stores no sum of its machine | it never has the metric. f8b9c46 gave a complete 5 |
| and shares its instance with one that has series | stores the sum without it | it has a part: a complete 5 for 8, as at f8b9c46 |

**Why no rule is right.** Each has a twin history with the same requests and the opposite truth. For the first it is the story `nor one that has long been up without a series`,
whose exporter is idle, fails, and returns with 3. For the second it is `nor any sum of it`, whose module never works. Only the exporter knows, and it is down.

**Weighed, and not tried.** Excusing a target that was up and never had a series brings back the wrong sum of that first story, so [the fix that caused the first row](sum-omits-down-exporter-after-relabelling.md) stays.
Storing such sums with their time retracted would keep them for a `take_back`, but change the inventory for as long as an exporter is down, and keep a twin from filling the hole.

The tester also saw the second row with a module that had series, and failed from a relabelling on. [That is mended](part-passes-to-the-wrong-target.md).
