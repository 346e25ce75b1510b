# Moving in: copying history from a Prometheus or a VictoriaMetrics

A site that adopts Lacuna has months of history elsewhere. The only way in was CSV, one metric at a time, with no labels and no `up`.

## Where the samples go

| option | why not, or why |
|---|---|
| Replay the history as remote write into a relay | Not built. It would reuse everything, but the relay judges by its clock: scrapes settle for 6 s, a term begins "now", and a second spool on the same sources is a rival, which takes another name. Years would have to pass through a spool, with a checkpoint beside it |
| **Number whole scrapes into the archive's tails,** as the importer does | Chosen. The archive is the checkpoint, so there is no state to lose, and a slot that has a reading takes no second |

Names, targets, profiles, periods and twins' labels come from the relay's own code, through `relay.Namer`. Judging and numbering are the copy's own, since it
sees a window in order and at once, while most of the relay's code is about samples that come apart and late.

## How they are read

The query API would serve both programs with one reader, but it hides stale markers, and Prometheus's external labels. Without those labels every target would differ from the relay's.
So Prometheus is read by remote read, in chunks, and VictoriaMetrics by its export, which is no JSON where a value is NaN.

| from | samples | wall | the copy's processor time | its memory | a second run |
|---|---|---|---|---|---|
| Prometheus, 20 targets of 1,000 series, a day | 57.3 M | 6.0 s | 9.8 s | 163 MB | 0.9 s |
| VictoriaMetrics, the same | 57.3 M | 20.9 s | 21.7 s | 149 MB | 8.4 s |
| VictoriaMetrics, 4 targets of 8 series, three years | 50.2 M | 53.1 s | 54.2 s | 118 MB | 26.1 s |

Each is one run, on eight cores that were shared with the old archive, three nodes and other work. Nothing was tuned. Windows follow the number of samples, about half a million each.
A second run reads only `up`, unless a scrape that did not fail lies in a tail.

## Labels that changed before the relay began

The relay begins a term for new labels. But it has usually declared term 1 already, and nothing can go before that. So earlier labels get a target of their own, with an end.
A hold runs on past an end, which would count the exporter twice for up to 1.5 intervals. An empty scrape at the successor's first says what a stale marker does, and prevents that.
It costs one `stored` more for each change. A change between two copies does begin a term, since the first has left the relay's name open.

## What went wrong

- **The first design filled every tail,** also the one after a relay's last fact. We thought that the relay would take its refused backlog for retries. Of 48 random action lists with copies beside
  a relay, 6 ended with holes that nobody had lost: the relay's numbers conflicted, its marks were dropped, and slots were retracted. No figure was wrong. A copy now writes past a source's last fact only if
  a copy wrote that too, which `given_up` tells. That left 2 lists, both with twins and a relay that had never reached the archive. Nothing there shows that a relay exists, so the manual says to start it first.
- **A listed tail may take no epoch.** After a seam, the pause of an epoch that began before it is listed as a tail. The copy's mark there conflicted for ever, and stopped everything. A refused mark is now left
  as a tail, and a refused window is passed over and reported.
- **A run over midnight can be saved in part,** which leaves a gap and no tail. The copy fills a gap if it has a scrape for each number, and the reading after it is the old archive's too.
- **We first took the old archive's own answers for the truth.** Prometheus counted a target twice after its labels had changed over a restart, 229.5 for 115.25. VictoriaMetrics did so too, and counted an ended
  series at the scrape that lacked it. The test now tells both not to look back.

`--whole-after` is not inherited from the relay's file. It is a word about a sender. With it, a series that was deleted from the old archive would pass for absent.
