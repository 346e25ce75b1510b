# A start that does not read every day

A node with its full share took 11 to 19 s to start on small virtual machines, most of it in working out timelines from the
anchors of 9 million source-days.

## What to save

| option | verdict |
|---|---|
| the timelines in memory, at each checkpoint | They include pulled facts that are in no log. After a power cut the index would claim readings that no file has, and repair, which compares only holes, would never ask. Not built. |
| an index that must match the manifest exactly | Every flush and merge would rewrite 122 MB a node, or void it. Not built. |
| each day's holes in its file | That is what the directories are. The cost is in the number of source-days. |
| **an index of the files up to a serial, plus the anchors of newer ones** | Facts only grow, so an old index stays true, and taking a fact twice is harmless. It needs one new operation, `model.Restorer`, which is checked against adding the facts one by one. |

One thing stood in the way of "facts only grow". A merge dropped the marks that the timeline in memory made pointless, and that
timeline could rest on a pulled fact. So the files could lose a fact that the index had. A merge now goes by its own file alone.

## Figures

100,000 sources, 90 days and 31 million gaps, at a period of 30 minutes; 48 shards; one node of three killed and started on four cores.
The files were in the system's cache, and the machine was busy.

| | ready, s | processor time, s |
|---|---|---|
| first version | 2.8, 2.7, 2.6 | 9.8, 9.8, 9.2 |
| saved index (f1940d9) | 1.4, 1.5, 1.7 | 4.3, 4.6, 4.9 |
| and without copying each source's holes once more (0762cfd) | 1.1, 1.1, 1.0 | 3.6, 3.0, 2.8 |

This stand-in does not reproduce the 11 to 19 s, which had slower cores and 18 GB of files that were not in the cache. The gain should be larger
there, as a start now makes three reads of a file and none of its pages, but that was not measured. With a tenth of the real share, a start went from
1.5 to 2.6 s (at a load three times as high) to 0.3 to 0.4 s. What is left is packing and summing each hole for its tree, about 40 ns. Saving the leaves as they are would spare that, and
tie the format to the tree.

## Expiry and installs

An install of a peer's files used to index the whole shard again for each 32 MB. It now adds them to the saved index.
Expiry still reads every directory, since a source's extremes may have lain in the expired day, and each page is likely to have such a source. It
does that with no lock held, and adds what was flushed meanwhile in the same way as a start.

## Converting format 1

The first design converted one day at a time, at a low priority, so as to disturb nobody. That was the wrong worry. With a tenth of a full share on three nodes of four cores,
50 questions a second swamped the nodes **whether or not they converted**: most weekly questions took over 9 s or failed, because a day of format 1 is
decoded whole. The warming of summaries took another fifth of the time, and the conversion got 7%, or 3 MB a second. The cure is to finish.

So it now takes half the cores, and nothing is warmed in a shard that has old files (7a17cda). An idle node converts 15 MB a second, at about 75 ns a reading, half of it for comparing.
At 5 questions a second, which the nodes can bear, with live writes and a backlog, in alternate runs of 25 s on a busy machine:

| ms | converting | not converting |
|---|---|---|
| a live write, p99 of about 300 | 129, 125, 23, 26, 21 | 72, 29, 95, 27 |
| a light question, longest of about 90 | 138, 557, 125, 21, 96 | 248, 19, 207, 344 |

The machine's noise is larger than any difference, so this shows no harm, and cannot rule out a small one. One run at the ordinary priority looked the same.

Not tried: keeping the first version's scan kernels until the conversion ends, which is a second scan to maintain; and converting before serving, which
is 20 minutes of outage for a full share.
