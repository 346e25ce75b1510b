# What only a sender knows

These hold for a relay without `--sender`. Its input is the requests of remote write and nothing else.

| answered wrongly | the plain history with the same requests |
|---|---|
| A target's first scrapes are lost whole | It was added later |
| All samples of a job are lost so far, but for `up` and the count. Or a stream's first samples are lost with their counts | A filter drops those series, and the job lacks the metric. Or the metric began later |
| A second target of a job and instance begins while the first is cut off | The first has got other labels |
| A target has its own label `replica` | That label is its sender's, whose twin is down |
| A stream is a recording rule's sum | It is one series that never had the lost label |

**What we tried.** To doubt the plain history would leave no site complete: any moment may have an unheard target, and any stream may be a sum. A twin with new labels was on this list, and is now [a hole](../two-senders.md).

**What ends it.** `--sender`, which the manual's set-up gives. What stays with it, unless the sender is a Prometheus server:

- A target that lives only between two readings, while the sender cannot be read, or while the relay is stopped, and all of whose samples are lost. The lists are the same without it.
- Lost samples behind a filter that drops anything. No page of the sender says which series a target has, so a short scrape is the same as a filtered one.
- A target that never comes from a vmagent with relabelling files. It shows their names only.
- A sum that another program makes, such as vmalert.

The scripts `unheard-target-is-not-in-sum`, `lost-first-samples-pass-for-filter` and `undeclared-sum-passes-for-series` show it, with `TestOpenFirstScrapesWithOnlyAnUpDeclareNoStream`, `TestOpenATargetThatIsAwayPassesForRelabelled` and `TestOpenATargetsOwnReplicaLabelIsLeftOff`.

**A second reader** agrees with the table, and with what stays for vmagent, for a Prometheus that runs as an agent, and for vmalert. The first two cases that stay are no two truths for a Prometheus server.
It stores what it scrapes, so its `/api/v1/series` tells which targets and series it had in any time, and the relay has its address. The relay [now asks](../reading-a-sender.md#what-a-server-has-stored).
