# Who writes the answer

Series and reports have since moved to the asked node: see [what a question costs beside its scan](answer-cost.md).

## The problem

The weekly question over 40,000 sources has 50,400 cells and nearly 40,000 reports: 8.2 MB of JSON, of
which 5 MB is reports. Once its cells come from summaries, writing it is a large part of the work. On the
node that was asked, that work would be serial, while 23 other cores stood idle.

## The design

Replicas write the final bytes of series, in the format that the client asked for, and those of reports in binary. Each series and each report is a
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

## Reports in JSON

At first replicas wrote JSON reports too. Their text is up to ten times as long as the binary form, and each byte was
copied four times and sent twice. Printing whole numbers is cheap beside that, so the asked node now
does it, six pieces ahead of the socket. Floats are dear and grow little, so series stay with the replicas. The price is that a large JSON
answer has no `Content-Length`.

| 40,000 machines, a week, three nodes on six shared cores; median wait and mean processor time, ms | d9b5e83 | baf3873 |
|---|---|---|
| every gap, JSON | 265, 796 | 142, 378 |
| every gap, binary | 31, 121 | 32, 123 |

## Long series

A series was made whole: 88 bytes a cell, six columns of 8, and text that grew by copying. A row of over 16,384 cells now
travels in stretches, each sent on as soon as every task has added to it. The asked node writes them on all its cores,
and joins them column by column. One run each, in JSON; the nodes held 0.3 GiB before.

| 10 million cells | before: wait, fullest node | c4a6abe |
|---|---|---|
| one machine | 2.6 s, 3.0 GiB | 0.5 s, 0.5 GiB |
| one series of ten machines | 4.4 s, 2.4 GiB | 1.5 s, 0.9 GiB |
| 300 series | 1.0 s, 0.8 GiB | 0.7 s, 0.7 GiB |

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

## Waiting for memory

Reports spend much of their time waiting for memory, in each source's tree of holes and for its name. A first
attempt to overlap those waits showed nothing (27 to 33 ms of processor time without, 27 to 31 with, for 10,000 sources).
Once reports no longer read the store, a second did, if little: for 40,000 sources, 59, 59 and 56 ms became 50, 56 and 53.
