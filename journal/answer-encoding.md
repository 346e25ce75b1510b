# Who writes the answer

## The problem

The weekly question over 40,000 sources has 50,400 cells and nearly 40,000 reports: 8.2 MB of JSON, of
which 5 MB is reports. Once its cells come from summaries, writing it is a large part of the work. On the
node that was asked, that work would be serial, while 23 other cores stood idle.

## The design

Replicas write the final bytes, in the format that the client asked for. Each series and each report is a
self-contained piece, which is why the binary encoding has no dictionary or delta across records. A group
that lies wholly on one replica (every machine, and most sites) arrives as a finished series. Only the
others travel as cells. The asked node merges those, orders the pieces and copies them out.

We did not build the plain alternative, in which replicas send structs and the asked node encodes them.
Profiles of the chosen design put writing series and reports at about a fifth of that question's
processor time, which is what would have been serial.

Ordering 40,000 pieces by machine name would mean half a million string comparisons. Each node keeps the
machines' places in the order of names instead, and drops each piece into its slot.

A bound that equals the observed figure, as in every complete cell, copies its text. Floats are otherwise
written in full. Rounding them to twelve digits would be quicker and within the promised precision, but
then a value would not come back as it was sent.

## Holes that may not be listed

Holes are listed only if the whole answer has at most 10,000, which no replica can know.

| Version | What happened |
|---|---|
| Each replica writes holes until its own count passes 10,000. | Correct, and we took the waste to be negligible. It was up to 0.9 MB a node, written, sent and thrown away for every large answer. |
| After its first 1,000 holes, a replica extrapolates to all matched sources, and stops if that gives over 40,000. | Chosen. If the guess was wrong, as when one site has all the holes, the asked node sees a report without its list and asks again with guessing off. |

## Readings

`/v1/readings` has no limit on its size, so it is fetched in pages of up to 2,048 sources or half a
million readings, three pages ahead, and the totals come last. A source with more readings than a page
needs several, each after its own barrier, yet must be shown in one state. Holding a snapshot open on a
replica would have tied the stream to that node. Instead the later pages are filtered through the first
page's holes: readings only ever arrive in holes, so that gives back the first state exactly, from any replica.

## What did not help

Reports spend most of their time waiting for memory in each source's tree of holes. Touching the trees of
64 sources level by level beforehand, so that the waits overlap, changed nothing measurable (27 to 33 ms of
processor time without, 27 to 31 with, for 10,000 sources). It was not kept.
