# Finding a series' own site or machine among all targets

## The problem

`x{machine="wn1"}` is [refused](added-labels.md#a-series-own-site-or-machine) if a series of any other machine has `machine="wn1"` of its own. So the search must cover every target that may have the metric.
A listing of them all took six times as long as the question, so only a sample was listed, and a long range was searched only in its last day. Both could miss, and the answer was then called exact.

## Options

| option | verdict |
|---|---|
| A note in the inventory, at the first write of such a series | It costs a question nothing. But stored data of earlier releases has no note, and a note can only say "perhaps": `node_uname_info` has the label everywhere, and the question is about one value. So it needs an exact search behind it anyway, and puts Raft in the way of a write |
| The replicas say so in their reply to the question itself | A question about one machine goes to one shard, and the series that matters lies on another |
| **A search of all targets, behind a sieve** | Chosen. It reads only stored data, after a barrier, so it covers every release and keeps no state |

A band has the names of a metric's series once for all its members, and a head has each list once. The sieve, which [look-ups](selecting-series.md#look-ups) use too, reads those names.
Only a target whose band or list has a series of the kind that is sought is listed. No times are decoded for the others. Long names are streamed, so another machine's huge exporter costs time, but cannot get a small question refused.

The question used to ask which of three kinds of series there are. It now asks for one kind and stops at the first series, since a kind that no series has would keep the listing going to its end.

## What it costs

These are milliseconds in `BenchmarkExpressionsOfSeries`, with 1,000 targets on four cores of a busy machine.

| searched | `sum(rate(x{site="a"}[1h]))` | `sum by (site) (x)` | `x{machine="m"}` |
|---|---|---|---|
| a sample, in three runs | 10.8 to 11.9 | 12.2 to 15.2 | 2.1 to 3.3 |
| **every target, behind the sieve,** alternately with those | 13.0 to 16.2 | 13.4 to 14.9 | 3.9 to 5.7 |
| every target without it, on another day | 40 | 33 | 18 |

The sieve itself, in its first version, was an eighth of the last column. Most of the rest is the planning of a question over all targets.

## The note, after all

The search was right, and still too dear. A panel of one site asked two more questions for each selector, one of them of every shard. That was over half of a small panel's cost with three nodes, and it would grow with the cluster.
It also made a site's panels depend on all shards.

So the inventory's note was built too, in front of the search. It is for the cluster and not for a target: a note for each target would have cost a round of Raft for every new node exporter, and would have expired with its target.
A metric without a note is not searched. The switch to the new features records the time up to which an earlier release can have saved series, and ranges that begin before that are searched as ever.

A note raises the inventory's version, and an expression is planned again if its questions bring another version. So a node that had not heard of the note still refuses.
`/v1/query` is not planned again, so its search for a value that no machine has does not use the notes.

The first write of such a metric needs the inventory's leader, as a broken limit does. [The gain](selecting-series.md) is listed with the others.
