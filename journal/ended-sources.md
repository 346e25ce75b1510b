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
of them within about a minute. To keep that delay out of ordinary answers, those with reports are thinned only past 1,024
ended sources.

A question by machine that stays within the limits still scans, and lists, every retired machine.
