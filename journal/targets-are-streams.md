# A target is a stream with a profile

## The problem

[The trial](series-storage.md) chose how samples are stored. It left open how a target is declared, and where its broken limits and quotas live. Terms, ends, holds,
waiting time, corrections, resets, merges of backups and the spool's audits are about 15,000 lines, all written for a machine's map of streams. A second map would have needed each rule again.

Nothing here was measured against its alternative. The options were weighed by reading the code that each would touch.

## Declaring

| option | |
|---|---|
| `targets` beside `streams` | It reads best. But some 60 loops over streams, in the catalog, spool, backup and commands, would each need a twin, and a forgotten one loses a target's end or its retraction |
| a stream of any name, with a profile | A target `node` and a metric `node` would share an id, and so a group in the day files. Forbidding that lets one site's token take a name from all others |
| **a stream named `target/NAME`** | Chosen. The catalog gained one pointer in a stream, and three files |

The prefix was first `target:`. Recording rules are named like that, as in `target:up:sum`, and no Prometheus name of old has a slash.

The same reasoning made **digests the default of `/v1/readings`** for a target. Fifteen callers ask for a stream's readings only to see its numbers and holes. With whole scrapes, a spool's audit of two days would have
fetched five million samples for each machine.

## Broken limits are in the inventory

The trial planned four extremes for each target and metric beside the timeline, at 11 bytes a series. They would also have needed a place in the saved index, in pulls, in resets, and in the report that keeps them past expiry.

The node that takes a write has to look into each new list anyway, to check it against the profile. So it also checks the limits, and has the inventory note a breach **before** the scrape is saved.
A question that sees an acknowledged scrape therefore sees its breach. The store knows no limit, and a backup carries breaches in its listing.

- It costs one entry through Raft for each limit, metric and term. Past 64 metrics, a target's breaches become one for all its metrics, so a flood of names ends that too.
- That one write needs the voters' majority. No other write does.
- Only the fact of the breach is kept, since a counter past its `max` would otherwise make an entry with every scrape. So widening does not mend it, as it does a stream's. A new term does.
- A scrape that is then refused as a conflict has still broken the limit. That errs towards wider bounds.

## Lists are unpacked once

A list of 900 series takes about 60 KB. Each fact carries it compressed, behind its count and hash. The first plan interned unpacked lists in a weak table, which would have cost about 80 bytes a series, since no two machines have quite the same list.
Now a list stays a string of packed bytes. A node unpacks it only if its hash differs from that target's last.

## Quotas are judged where the write arrives

Only a replica can count a target's series exactly, but a vote must not depend on what one replica has seen. So the receiving node keeps one series in 128, chosen by hash, for each target and day.
That is 8 bytes for 128 series, and within 5% at 200,000. A sender that changes nodes can get a quota from each. A restore is exempt, since it would otherwise refuse through one node what several had taken.

## One metric as a stream and as series

"A profile leaves out the metrics that the machine has as streams" is unsound if it is applied as questions are asked. A stream that is added in the middle of a term would take the series out of the past,
and one that has ended would hide them for good. So what a target leaves out is fixed as it begins, and every other overlap is refused, holds across a seam included.

## Backups

A machine's 90 days are 230 million samples, and the backup held each source whole in memory. A target's frame now has only its digests and holes, so clipping, resets and renaming work on it unchanged.
Its scrapes follow in frames of 400,000 samples, and a restore writes those that the first frame vouches for.
