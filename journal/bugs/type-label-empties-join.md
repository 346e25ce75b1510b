# `__type__` kept a counter from joining a gauge

**Found by** an outside test with Prometheus 3 at 0db567d4.

**Showed as** an empty result at `/possible`, with no warning.

**Cause.** `__type__` and `__unit__` were ordinary labels.

**Fix.** They are dropped wherever the name is, and joins ignore them, as in Prometheus's engine. At first `sum without (i) (x) * 2` dropped them before it added up, which a tester noticed.

**Test.** `TestTypeAndUnitCountAsPartOfTheName`. It fails at 0db567d4.
