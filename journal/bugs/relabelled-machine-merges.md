# An aggregation merged a relabelled machine's series

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** A machine with a mean of 10, and of 50 under a new label, gave exactly 30 for `sum(avg_over_time(jobs[1h]))`. Prometheus gives 60.

**Cause.** The aggregation and the function became one native question, which joins a machine's terms within a group.

**Fix.** If labels change in the range, and the grouping hides them, the native question groups by those too, and a second aggregation joins the groups. `avg` cannot be done in two steps, and takes each machine's series. The program is compiled on the node's own inventory, so it is compiled again after the run if that has changed, and run again if it differs.

**Test.** `TestAnAggregationKeepsARelabelledMachinesSeriesApart`: five aggregations, four groupings and six functions. It fails at f8b9c46.

Taking each machine's series for all five was simpler. In a federation where some machine is relabelled every day it would have put every weekly question on the slow path. Refreshing the inventory before compiling was rejected too: that needs every shard, and a question about one site must not. A first version compared only selected terms, which would have given a series the labels of an unselected one.
