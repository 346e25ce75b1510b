# Sites that run themselves

A site's token could write but not read. `machines close` and `retire --silent-for` begin by asking for holes, so each dead machine
at 300 sites needed the central administrator.

## Who reads

A fourth role would have left write tokens as they were, and made each site manage two. A write token can already falsify or retire
its whole site, so reading it adds little to a theft. It now reads its own sites, and the changelog says so.

## Where the limit is applied

| option | verdict |
|---|---|
| each handler adds a matcher | PromQL alone has a dozen places that select, and the next one would forget |
| refuse what does not name the token's sites | every dashboard and command would need a `match` |
| a view of the inventory for each token | snapshots are shared and indexed, and replicas would need the same view |
| **the request's context, read in `Service.Narrow`** | every selection already passes there, to have costly matchers scheduled |

Replicas are not told. They scan the slices that the plan names, and a slice has one site. A site's week took 12 ms with its token, and 11 ms with a `match`.

Narrowing in silence could pass a site's total off as the federation's. So answers name their `sites` (the Prometheus API, which at first said nothing, in `infos`), and naming another site is a 403. The binary encoding has
no room for that list, so these tokens get JSON. `/v1/cluster` stays closed to them, which also stops a backup: it would claim to know all machines.

Two leaks lay outside `Narrow`: the list of label names, and the message that told whether anyone declares a metric. The test plants a site, machine, metric, label,
period and value elsewhere, and looks for them on every path.

## Expiry

By the steady time. By the node's own clock, one wrong clock would give a 401, which clients do not take to another node. Admin tokens that expire do not count as
the last one.

## The relay's labels

A label belongs to a series, and the archive's to a machine, where a change costs one of 1,000 terms. Taking the latest series' value would begin a term at every
scrape where two jobs disagree or one lacks the label. Taking the first for ever would never follow a move. So a value stays while any series shows it, and lapses as a series
does, after 2 minutes and 4 intervals.

The labels are stored with each source in the spool. Otherwise a relay that restarted with its link down would declare the machine without them, and believe
them applied. That and the bookkeeping take a relay from 62,000 to 43,000 samples a second; a large site sends about 500.
