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

## Cost

`BenchmarkAMillionSeries`, three rounds, on an idle host of 32 cores, alternating with 0db567d4:

| | samples a second | heap, bytes a series |
|---|---|---|
| 0db567d4 | 458,000, 537,000 and 542,000 | 321 |
| now | 558,000, 501,000 and 496,000 | 353 |

The medians differ by 7%, which is within the spread. The changes were not measured one by one, and nor was a relay with sums.
First sums come about 36 s later. After a restart, what waits may take a minute longer if its sender is silent.

Once, 20 machines sent a backlog of two hours, 4.3 million samples, through six queues of different speeds. The spool had 64 MiB, `GOMEMLIMIT` was 400 MiB, and the relay was killed four times.
It gave 503 73 times, and its resident memory peaked at 178 MiB. Sums and series ended complete and exact.

## What stays open

- A selected exporter whose scrapes are never whole fills the room, and its sender gets 503. From the relay's side, that looks like a queue that is behind. Its oldest scrapes make room after their hour.
- A series that lacks a label of a declared target is answered with that label. To change the target's labels cost scrapes, which was worse.
- A sender that repeats each request until it is taken, and sends in no order of time, can be held up until the hour ends.
- Samples that wait for an administrator can fill the spool. That is 503, and loses nothing.
- A relay of the third version retracts what it sends again into a void. That is in the old program.
- Of 400 seeds of `TestSumsAreWhatExportersHeld`, 279, 294 and 382 each leave one sum a hole. They fail at 0db567d4 too, and were not traced.
