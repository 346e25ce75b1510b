# The rates of two equal counters passed `< 1`

**Found by** a comparison with Prometheus 2.42, at 448d370c.

**Showed as** 0.9999999999999999 for `rate(good) / rate(all) < 1` at `/observed`, and an alert at `/possible`, with no hole and no failed call.

**Cause.** Two rounded figures were never certainly equal, so the point was possible, with its bounds cut to what passes.

**Fix.** In the Prometheus API, complete figures that rounding cannot tell apart are equal. `/observed` drops what rounding has lost after each operator, so it filters by what it shows. `/v1/eval` stays strict.

| option | verdict |
|---|---|
| Equal only if both points are the same bit for bit | Misses `100 * a / b < 100` |
| Decide by the values, as Prometheus does | Means of ⅓, ⅔ and −1 would certainly be below 0 again |
| Carry each exact value modulo a prime | Nearly a proof, but it must pass through every tally and message |
| **Equal if they may be, and have lost only last digits or have one value** | Chosen. It errs only where two figures truly differ by less than their rounding, as in (10¹⁷ + 1) − 10¹⁷ > 0, which Prometheus misses too |

**Test.** `TestRatesOfEqualCountersAreEqual`.
