# A copy spelled buckets otherwise than its relay

**Found by** an outside test with real services at 0db567d4.

**Showed as.** `le="1.0"` missed the `le="1"` of Prometheus 2, so past scrapes were whole and empty: a complete 0 for 40.

**Cause.** The parser of a relay that scrapes respells `le` and `quantile`, and the copy did not.

**Fix.** For jobs that the relay scrapes, the copy respells them where the metric has a `_count`. The old archive keeps no types, so that stands in for them.

**Tests.** `TestAllThatACopySeesIsCovered`, in `buckets-of-a-relay-that-scrapes`.
