# One record and one clock for a relayed scrape

## The problem

Sums counted a scrape's samples, and series gathered them. Six places forgot part of that on their own, and six waits went by the wall clock.
A test that shuffles, repeats and delays one log's requests failed 12 of 12 seeds at 0db567d4.

## What changed

- **The gathering is the only record.** The sums' counts are deleted. A whole gathering writes its verdict beside the parts. That also ended a bug nobody had reported: after a restart, a retry in other batches was counted twice.
- **One clock.** It stops while the relay is down, frozen or refusing. To stop it is not enough, since the sender is still in its pause. So the wait resumes at the sender's next request, or after as long as the break lasted, up to a minute.
- **A horizon.** When open scrapes fill their room, each sender gets the time at which its share is used up. Requests beyond it get 503, unless they begin no scrape. The slowest queue is never beyond it.
- **Requests are written again,** with only the samples that wait. Otherwise one short target would keep all of them for an hour.
- **A series need not have the labels of its `up`.**

## What went wrong

| guess | what happened |
|---|---|
| Keep every gathering for the hour | Exporters that stamp their own samples stopped their whole sender. Those with no wanted series are now spare, and forgotten for room |
| Take an overridden label off all targets of the job | Each began a term, and lost scrapes. Only new targets leave it off now |
| Begin the settling anew after any stop | Short freezes in a row stopped everything. They only pause it now |
| Doubt all of a first spool's 30 seconds | Under `--whole-after`, a series that began after 14 s made a hole of all before it. A first spool now doubts only scrapes that near to its sender's first |
| A stretch may be forgotten after an hour | Two hours of downtime left holes between stored scrapes. It was a seventh wall clock |
| A target can be declared before its `up` | The `up` then had other labels, and 80 of 80 scrapes were set aside. It now keeps the first labels |

An outside test found the first three, and the shuffled log the last two.

## A queue that is behind, or a scrape that is never whole

Three rules met here: no acknowledged sample is dropped, one exporter's trouble stops no other, and a sample that is set aside counts in no answer.
The first design kept only the first and the last, and gave 503 to the whole sender. But a Prometheus that is refused for two hours loses everything, so that was no safer.

For one scrape, a filter and a slow queue look alike. For the sender they do not: a slow queue is heard all the time, with old samples.
So the clock keeps the time of each request's latest sample, and a scrape is *forlorn* once the sender has gone on for five minutes and no request has been behind it. Only those make room.

| thought of | why not |
|---|---|
| Go by a request's earliest sample | One exporter with old times of its own would make every request look slow |
| Go by the exporter's known series that have yet to come | A filter that is added later looks just like that, and a restart forgets them |
| Let silence count | A sender that is cut off has the rest in its queues. The hour of an open scrape had that fault too |
| Keep a count in place of unselected samples | A retry could count twice, and that is a wrong answer |
| Fetch parts back from the archive when the rest comes | It needs a second path for every scrape, to gain only after a stall of over five minutes in a full room |

What it costs: a queue that is silent for five minutes while the others go on, in a room that is three quarters full, has scrapes set aside. For an exporter that has yet to give a selected series, 36 seconds do.
The first time, its sender can get 503 for up to five minutes.

## Lost first samples, or a filter

A stream whose first samples are lost seems to begin later, and only a short scrape tells. To believe every short scrape gave tails to machines that never had the metric.
A short scrape now moves a stream's start back only while the machines of its job that have the metric give whole ones. It declares a stream only if nothing but reports has come.
A stand-in target for the metric would have been narrower, since later scrapes could fill it. It was dropped on paper: when the real stream came, it would have needed a term.

Exporters of plain streams are counted, and not gathered, which would cost 350 bytes for every series that the sender has.

## Twins, or two senders

Nothing in a request names its sender. Two with one target and different labels may be a pair in the middle of a change, or two probes that both count.
The relay took all such for twins, and dropped the second probe. Each of two fixes for that then counted some pair twice, and outside tests found both.
It now goes by what has been seen: a replica label, the same labels scraped from two addresses at once, or an address that had yet to follow.

## Cost

`BenchmarkAMillionSeries`, three rounds, on an idle host of 32 cores, alternating with 0db567d4:

| | samples a second | heap, bytes a series |
|---|---|---|
| 0db567d4 | 458,000, 537,000 and 542,000 | 321 |
| now | 558,000, 501,000 and 496,000 | 353 |

The medians differ by 7%, which is within the spread. The changes were not measured one by one.
First sums come about 36 s later. After a restart, what waits may take a minute longer if its sender is silent.

The room and the census came later. The same benchmark, with four scrapes a run, alternating between d8c128c0 and 94ec836a. For the last two rows its selector was replaced by one `--metric`:

| | thousand samples a second, before | after | heap, bytes a series, before | after |
|---|---|---|---|---|
| series | 505, 578 and 617 | 628, 662 and 641 | 353 | 354 |
| a sum | 743, 693 and 761 | 869, 918 and 868 | 332 | 332 |
| a plain stream | 3,172, 2,865 and 2,897 | 4,614, 4,264 and 4,261 | 16 | 18 |

Nothing here should make it faster. The spool changed between those commits too, and the gain was not traced, so it may hide a cost.

In `TestABacklogOfTwoHoursOutlastsFourKillsOfItsRelay`, 20 machines send 3.9 million samples through six queues, of which one begins late. The spool has 64 MiB, and `GOMEMLIMIT` is 300 MiB.
In one run the relay gave 503 35 times, and its resident memory peaked at 207 MiB.

## What stays open

- **Samples with times of their own** count in no answer. Prometheus drops a sample whose time has not changed, and sends no stale marker for such a series. So a scrape that had the series and one that lacked it send the same samples. To hold the last value would be a guess, and to give a sample its scrape's time would change it. [They now join a scrape](samples-between-scrapes.md) whose count then fits.
- A machine that only ever loses some of its samples, among them all of a plain stream's, is not declared. A filter sends the same bytes.
- A target's own label `replica` is [left off](bugs/target-label-named-replica-is-dropped.md).
- A sender that repeats each request until it is taken, and sends in no order of time, can be held up until the hour ends.
- A request with [samples that wait for an administrator](bugs/waiting-samples-stop-all-senders.md) gets 503 once those fill the spool. That loses nothing.
- A relay of the third version retracts what it sends into voided or copied time. That is in the old program, which the archive cannot tell from a producer that means it. The take-back mends it.
- vmagent leaves a line that it cannot parse out of its count too, so nothing tells of it. Its `series_limit` shows in the count, unless `--whole-after` overrules that.
- Of 400 seeds of `TestSumsAreWhatExportersHeld`, 279, 294 and 382 each demand a sum that stays a hole. In each, a sender without counts loses a whole scrape, and a series begins in the next. A sender that was killed within the scrape before sends the same.
