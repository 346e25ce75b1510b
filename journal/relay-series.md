# Which series feeds a source

A source is one metric of one machine, and a sender may have several series for it. Remote write keeps order only within a series, and
vmagent not even there. The first relay looked for two series within half an interval of each other in the order of arrival. Two shards
that took turns therefore filled one source with two disks, and a pair of Prometheus servers had 1 sample of 20 stored.

A second series is one of three things, and looks the same at first.

| it is | told by | right |
|---|---|---|
| a twin sender's copy | a replica label, or another address | either will do |
| a successor, after a change of labels | the old series' stale marker | go on |
| a rival | samples of both from one time | nobody knows which is meant |

| option for rivals | verdict |
|---|---|
| keep the first that came | complete, and a figure about a disk that nobody chose |
| a machine for each series | totals would add up what may be alternatives, and each change of labels would leave a machine unknown for ever |
| store neither, and say why | chosen. A selector or `sum()` is the remedy |

Twins need no election. A sample from the other twin is taken if it is over half an interval from a stored one. When one twin stops, the
other's next such sample is at most 1.5 intervals on, so there is no hole. With two real Prometheus servers at 1 s, one killed, the source stayed complete.

Samples of another series wait in the source's memo, which is durable with the spool, until a marker or an overlap decides. The first version of this
kept one candidate and one former owner (580518d). It passed its tests, but a real vmagent, catching up over four changes of labels, had 28 of 35 samples
stored. The relay now keeps the recent markers, and any sample fits whose series has ended before the owner's last sample.

Time without a marker counts only while the sender is heard. Otherwise the first shard to return from an outage would win a contest.

## Sums

The series of a scrape share its time but not a request, and nothing says how many there are. A sum of those that have come would be too
small, and complete. So it waits for every known member, and for 6 s more, since Prometheus sends a batch within 5 s. A failed scrape marks all
members stale at once. Taking that for their leaving would let the first to return pass for the sum, so such markers excuse nobody.

## Targets that are down

Declaring every relayed metric for every target with `up` 0 would make totals unknown for ever on account of a dead exporter of something
else. The job says what a target would give. Only a job with no live target is assumed to give everything, which errs towards unknown.

## Replies

The protocol says that a sender drops a request after 400. Telegraf repeats it, and sends nothing newer. Since a refused sample now leaves a hole,
204 is true, and the reason goes to the relay's log.

That was not true of two kinds of sample, which got 204 and left no trace.

**One without a machine's name** belongs to no source, so no source could show a hole, and the site's total was complete without it.
Storing it under a made-up name was rejected: it may be a recording rule's total of the other machines, and would count them twice. The
made-up machine is declared, and gets no reading.

**One inside a complete stretch** was taken for a retry. It is new if the sender is faster than `--interval` and out of order, or if it is
the part of a stored sum from a series that was not known. No hole can be made there: the stretch is saved, and `missing` never grows.

| option | verdict |
|---|---|
| never join two samples | no relayed source would ever be complete |
| join them only after a wait | no wait is long enough for a backlog |
| refuse whatever is not new at the edge | every retry would be an error |
| ask the archive | a write token cannot read, and the link may be down |
| remember the times taken, as runs of even steps | chosen. One run, about 20 bytes, for a punctual sender |

At first the stretch stayed complete, and the sender got 400, or 204 if it was Telegraf. The relay now [retracts](unnumbered-data.md#retraction) the slot, so
204 is true for everybody. Looking for other callers found three more wrong answers that had passed for retries:

- Only the first late sample of a sum's new series was noticed. A member now remembers for which time it was excused.
- A series that had left with a stale marker, and came back late, was not noticed at all.
- A sample within a quarter period of a stored one. Each run now remembers how far its samples really strayed.

Two unlabelled senders that share a slot in every scrape would cost a change of the inventory each time. From the second such scrape on, the
first sample is left out too, so there is nothing to retract.

Random stories (a fast sender, a pair and a sum, each out of order) then found three more. A sample that was left out in a tail was remembered only at the
end of a stretch, so later ones closed the tail over it, in at least 4 of 30 seeds; lost slots are now a list of their own. A twin's sample in the first
slot of a stretch was retracted as news, in 2 of 30. And jitter with disorder used up the 64 runs within 80 samples, in 1 of 160.

## Asking the archive after all

A sample older than those runs then passed for a retry if its sender had never been fast, and a reading that met the facts of a lost spool was dropped.
Both left complete time without an acknowledged sample. Write tokens can now read their sites, so the question can be put.

| option | verdict |
|---|---|
| retract whatever is not remembered | a replay of last month would destroy last month |
| ask by a write, which is refused in a pause | it may overtake the first copy in the spool, and start a dispute with itself |
| ask while the sender waits | the link may be down |
| keep the times in the source's record | that is rewritten with every sample, and a cap on it is the first option again |
| keep each time as an entry of the spool, and read the archive later | chosen. It is durable, and bounded as readings are. One that a full spool drops is retracted |

A hole is no answer while other entries of the source wait, since they may close it. A twin's backlog looks like news to the archive, so the relay decides
that beforehand: it is a copy if another sender has been taken later. The price is that a new sample from a fast sender with a twin passes for a copy, as it
does among remembered runs. Samples within a run's jitter are now asked about too, where they passed for retries.

## Retractions and restores

A backup has the false facts, and not a later retraction. Nothing tells a producer of a restore, and a write after one succeeds. So the spool keeps accepted
retractions until they expire, and compares them with the listing once a minute. Only sources that have any are looked up. A machine that the archive lacks is
not declared for this, since that could take its name before the restore does.
