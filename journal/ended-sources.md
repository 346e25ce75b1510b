# Sources that ended before the range

## The problem

A cloud site has 100 machines at a time, and 2,000 come and go each day. After 90 days the inventory holds 180,000 retired
ones. A panel of the last hour got 422 for "180100 series", and the site's total scanned them all.

## The choice

Every matched source counts in `source_count` and gives its group a series, and programs may rely on that. So the selection
stays as it is, and only the scan is thinned (`query/ended.go`). Each slice remembers its first and last end, so one with
only live or only retired machines is decided without a look at them.

- **Filtering in the selection** is simplest, but changes `source_count`, drops series, and gives 404 for a closed site.
- **Thinning every slice** would cost a slice with one retired machine its summaries and totals, which need all of it. A whole
  slice in one group is thinned only if three quarters have ended. That share is a guess, not a measurement.
- **Series are left out** only where the query would pass a limit, or for PromQL, where they have no points.

## A wrong guess

The first version took it that an ended source changes no figure. The slow twin disagreed: a level's sum has no value before
its group's first start, and is 0 from then on. A group whose other sources start later therefore needs one ended source. The
same source serves to keep the series of a group that has no other.

If no source is left, one shard is still asked. Its barrier is what shows that the inventory was current, and without it a
stale node would answer "no series" about a machine that has just been declared.

## What it costs

A source that has broken a limit gets a report whatever the range, so those that the inventory knows of are scanned. It learns
of them within about a minute, and at first reports were late by that much. Now a replica looks up the stored extremes of each
slice that it thins, and keeps what breaks a limit. So an answer with reports asks about wholly retired slices too.

A question by machine that stays within the limits still scans, and lists, every retired machine.

With the 180,000 retired machines, the site's total takes 12 ms, against 4 ms without them (the median of nine, from Python,
on a loaded machine). Where the other 8 ms go was not looked into.

## The idle node

With 180,000 retired machines of five metrics, each of three idle nodes used 1.0 to 1.1 cores and 1.3 to 1.6 GB, measured
over 30 s, beginning 15 s after the last declaration. The profile showed the warmer. It made summaries for every slice from
its first start to the present, though most slices lived for a few hours.

It now stops at the day in which a slice's last source ended, and looks at the totals of such slices once a minute. That gave
0.09 to 0.13 cores and 0.6 to 1.05 GB. The price is that the first question over a long range makes the empty cells after
those ends itself.

The warmer also kept 16 bytes for each hour of each metric of each shard, to see which had changed. Stamps come from one
rising counter, so the counter's value at the last two passes says the same, and it now keeps only those.
