# Equal rates passed for a possible change

**Found by** reading the limits of ties in the Prometheus API.

**Showed as** an alert from `changes((rate(good[7m]) / rate(all[7m]))[5m:1m]) > 0` at `/possible`, with no hole and no failed call.

**Cause.** Comparisons took rounded figures for equal, but `changes` and `resets` still allowed for a step between them.

**Fix.** In the Prometheus API, both pass over a point that ties with the one before. `/v1/eval` keeps its bounds.

**Test.** `TestRatesOfEqualCountersAreEqual`.
