# A matcher on a series' own `machine` or `site` tested Lacuna's

**Found by** a comparison with Prometheus 2.42, at 448d370c.

**Showed as** an exact 60 for 10, from `node_uname_info{machine!="aarch64"}`.

**Cause.** The architecture is answered as `exported_machine`, and the matcher saw the host's name.

**Fix.** A matcher whose value [only the series have](../added-labels.md#a-series-own-site-or-machine) tests their own label. What could mean either is refused, and `without` drops both.

**Tests.** `TestAMatcherMeansTheSeriesOwnLabelIfOnlyThatHasItsValue`, `TestWhatCouldMeanASeriesOwnLabelIsRefusedAndWithoutDropsBoth` and `TestAMatcherForAnOverruledValueOfAMachinesLabelIsRefused`.
