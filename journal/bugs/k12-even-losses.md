# The pace was trusted beyond its evidence

Scripts: `k12-even-losses`, `second-file-ignores-known-pace`, `flapping-passes-for-pace`. Found by an outside test of the importer at f8b9c46.

**How it showed.** Time was complete where every other row was lost, where a later file had a few rows of an outage, and where single rows got through a flapping link.

**Cause.** The pace came from the files alone. Any steps in turn passed for collectors, and a slower pace could vary by 30%.

**Fix.** A source's first import, and one slower than the archive knows, stops and shows the pace, until `--period` or `--accept-pace` is given. Turns whose shortest step is a silence are no collectors. A slower pace may vary by 10%, and is losses if the usual one is kept on both sides.

**Test.** `TestDoubts`, "the pace of a new source, and a slower one, must be stated"; `TestSingleReadingsThatGetThroughAreNoPace`.

**Choices and cost.** A file with even losses equals one of a slower pace, so nothing but asking can fix it. Every first import needs a flag. One case of `TestRegularLossesAreNoSlowerPaceIfTheFasterComesBack` expected five times the pace to pass, and expects holes instead.
