# Sums and twins that are told, not guessed

The relay guessed from history which targets had a part in a sum, and from times and addresses which senders were twins. Fifteen scripts showed the result:
six wrong answers called complete, eight losses of acknowledged samples, and one needless hole. They pulled opposite ways. Beside a job that had never been up, one wanted a hole and
another a complete sum, and the relay got the same bytes in both. No guess can pass both, so each patch had made the next bug.

The relay now keeps what senders have said, with the labels, and judges by that and its flags. It stores no verdict that a flag could change.
This replaces what [the first entry](relay-series.md) says of sums.

## Where the parts of an unknown sum go

A selector that lets every dead job block a sum is only bearable if nothing is lost meanwhile.

| option | verdict |
|---|---|
| drop them, as before | the loss that five scripts showed |
| store the known parts as a second metric | a new name, and a figure that looks like a total. The true sum could never be made from it |
| answer 503 | one dead exporter stops all that its sender has, and the sender drops it after some hours |
| keep them in the source's memo | that is rewritten with every sample, so a day of waiting would cost the square of a day |
| pages of their own in the spool's log | chosen. A page is read again only when something comes that bears on its time, or at a start |

A waiting scrape needs its context too: which targets were down, and which series were silent. Freezing those reasons with each scrape would not let a late marker lift them.
So each series and each `up` has a short history of runs, which is kept for as long as a page needs it.

One day of five machines with 64 series each, blocked by a dead job, was 921,600 waiting samples. The relay then held 48 MB of memory. After a restart with a selector, all 14,390
sums were in the archive 13 s later, for 1.5 s of processor time. Waiting samples get half of `--spool-size`, and then the oldest go, as those that wait for an administrator do.

## The sender's count

Without a count, a sum cannot wait for a series that it has never seen. With one it can, and a series that a whole scrape lacks has certainly ended. That matters after a restart of Prometheus, which
sends no markers. The price is that the relay must hash and count the series that it does not want. For 300 machines with 64 parts and 300 other series, 658,800 samples took 5.9 s of processor time and 82 MB,
where the earlier relay took 3.5 s and 47 MB. Both wrote about 110 MB. These were single runs on shared cores.

A count that stays short may be a sender's filter, or a loss. To ignore counts that are always short would be one more guess, so it takes `--whole-after`.

The seeded test, `TestSumsAreWhatExportersHeld`, found what the first version had wrong. The causes were read from the logs, and mended together.

| what failed | of seeds | the mend |
|---|---|---|
| a count was dropped once it was met. A new target's `up` then came on a slower shard, and began a count that stayed short | 3 of 48 | a count is done only with its `up` |
| counted series were remembered only in memory. A retry after a restart counted twice, and hid a lost part | 1 of 200 | a hash of each request's share is stored. Every series' hash would be 8 KB a scrape, with each request |
| two targets at one instance are counted together, so one's samples met the other's count | 3 of 200 | a verdict can be overruled, and an aligned target is waited for |
| twins reloaded apart, and a series began between. Each blocked the other's sum with a series that it never had | 6 of 48 | a sender that has the target speaks for its series |
| a twin stopped just after a failed scrape, and `ends_after` took the other's time for its silence | 1 of 200 | silence counts only while its own sender goes on |
| a source began with its first sum, after scrapes in which its exporter was down | 5 of 200 | it begins with those |

Then 899 of 900 seeds passed. In the last, one twin stopped before `ends_after` had run out, and the other had older labels. That is unknown, and the test now allows it.

With real Prometheus 2.42 and vmagent, 1,500 further series and a scrape each second, no sum was wrong through an upgrade, a `kill -9`, a failure, a relabelling, a restart of the sender, a dead job and a renamed one.
That run showed that the scrape which an upgrade cuts in two can never meet its count, so counts are void for it. vmagent's relabelling put two scrapes into one slot, which is a hole as it is for any series.

## Silence

| option for a target that falls silent with all its series | verdict |
|---|---|
| it has gone after five minutes, as in PromQL | right for a renamed job, and wrong for a sender that loses those series. The bytes are the same |
| unknown until `ends_after` | chosen. One rule for series and targets. A renamed job at Prometheus costs a restart of the relay, and no sample |

With `ends_after`, a series ends at its last sample, and not when the time has run out. Otherwise each end would leave parts that could never be summed.

## A new spool

A lost spool may have taken some parts of the backlog, and what is left looks like series that began late. The relay used to think itself the first if it declared the source. That was wrong both ways.

| option | verdict |
|---|---|
| doubt every new spool | a first relay would lose its backlog to a doubt that cannot apply |
| 503 until the source is declared | a machine that is new while the link is down would stop its whole sender |
| 503 until the inventory has the spool on record | chosen. Once for each spool, and one id for each site |

A later spool doubts the time before a series of its first minute begins, unless a count proves the scrape whole. Doubting its whole backlog would also cover a series that began and ended in the lost one.
But no operator could truthfully lift that doubt, so every lost spool would lose its sender's backlog too. That case stays, for senders without a count.

## Summed labels

A machine that lacks a label has an empty one, so `cpus{account!="atlas"}` matched a sum over all accounts. The stream now lists its parts' labels. One list was not enough. Refusing every listed label would break `by (rack)`
where both the targets and the machine have a rack. Allowing those that the machine has would trust a `model` that was passed on from the first of two kinds of GPU. So a second list has the labels in which parts have differed.
The catalog keeps the union for each metric, and a question that uses none of them looks at no source.

Streams that an earlier relay declared get their lists with the upgraded relay's first sample. Until then nothing shows that they are sums.
