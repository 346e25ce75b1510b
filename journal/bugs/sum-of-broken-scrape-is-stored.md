# Sums that lacked a part were stored as complete

Also `sum-omits-exporter-that-was-never-up`, `sum-stores-one-exporter-as-other-returns`, `sum-of-stamped-series-stores-one-part` and
`first-sum-lacks-exporter-scraped-just-before`.

**Found by** a tester of the connectors, with a real Prometheus and vmagent. All were in f8b9c46 too.

| showed as | cause | fix |
|---|---|---|
| 1,000 for 2,000 while an exporter's reply broke off, and vmagent passed on the half that it had read | a target with any part in a scrape excused its other series, whatever its `up` | an `up` of 0 spoils its sender's sum of that time, and retracts it if it comes late |
| 4 for 8 while a machine's second exporter had never been up | only series were members, and a machine's targets shared one state | such a target gets a member that is always away, if others of its job have the metric |
| 4 for 8 just before an exporter returned | all time after the last `up` of 0 passed for up | it is down from the good scrape before to the one after |
| a first sum of 4 for 12 where each series has a time of its own, and of 4 for 8 where exporters are 0.95 intervals apart | a series was excused for all time before its first sample, unless its target was new and within 0.9 intervals | in a sum's first minute neither is an excuse |

**Wrong guess.** I first left out the extra member if the target had a real one. A backlog that held both its failures and its first
series then gave 4 again.

**Tests.** In the relay's `TestStories`, the seven from `a scrape that breaks off is no sum` to `nor do exporters that are scraped nearly
an interval apart`. Each failed before.

**Cost and limits.** A sum is unknown while a second exporter of the same machine and job is down and has not been up since the relay
started, even if it never has the metric. A selector on `instance` keeps it out. Another path of an exporter that has given series is not
missed until it has given one too. The stored form of a sum is unchanged: a spoilt one has a stale marker for its value.
