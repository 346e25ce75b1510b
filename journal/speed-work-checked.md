# Checking mapped reads, trains and series

This is a test of [mapped files](mapped-files.md), [trains](trains.md), [sweeps](sweeps-and-buckets.md), [the scheduler's changes](wide-waits.md) and [outward rounding](lasting-rulings.md), by a model that wrote none of them.
It also takes [the recorded check](promises-checked-on-format-3.md) on to series. **It found no lost reading and no wrong figure.**

## A page fault on a hung disk

One of three nodes kept its data on ext4, over a loop device whose reads could be made to hang. Under questions, writes and declarations, the reads hung for 25 s and the node's day files were pushed out of the cache.
Each build had one run.

| | before mappings | with them |
|---|---|---|
| requests to that node | all answered within 0.14 s | after about 7 s none was answered, nor was `/v1/ready` |
| its state, as the others show it | unready, with the disk as the reason | down |
| requests to the other two | none failed; at most 0.06 s | none failed; at most 0.83 s |
| once the disk was back | whole | whole |

So the fear was right: the node freezes. The others cover for it as for any frozen node, and no answer was wrong. What is lost is the reason in `lacuna status`, and a node that passed requests on.

It was left so, and the manual has a row for it. It takes a hung disk and pages that go within 40 s of their use, and the manual already let requests to such a node wait.
The mends that were considered bring back a system call for each read. None was built.

## Answers beside the earlier build

Five untidy archives of 7 to 19 million readings got 16,500 random questions: from files, after late facts, and after corrections. The new cluster had one node with AVX-512, one with AVX2 and one with neither.
Three archives were mostly trains, with gaps of 4,093 to 4,097 slots, fills out of order, and marks and epochs inside. One had 26 days, moving peaks and waiting time. Half the questions were asked twice, and 30% also abandoned.

| | questions | differ |
|---|---|---|
| `/v1/query`, `/v1/availability`, `/v1/readings` | 14,407 | none, byte for byte |
| PromQL | 2,093 | 60 by under 10⁻⁹; 19 by more; the wording of one 413 |

All 19 were bounds. Those of `delta` and `stddev_over_time` allow differently for rounding, mostly less. Those of `rate` and `first_over_time` now keep `min` where only `max` is broken, as the model says.
A broken `min` still makes them infinite, also if it was broken on another day.

**A wrong lead:** at a load of 150, only the new build had small questions that took seconds. But only it got the repeated and abandoned questions. With equal traffic, at a load of about 100, both had a few or none.

## What else held

| trial | result |
|---|---|
| resets that cut trains of thousands of gaps, then a new epoch and late fills | 50,730 cells equal the truth |
| peaks and percentiles on nodes of 16 to 400 MiB, a third of them abandoned | no wrong answer, and the memory account came back to the byte. One 413 at 400 MiB did not recur in 900 questions |
| 38,400 parts on each node | at most 16,539 mappings, of the 65,530 that Linux allows |
| mapped parts cut short, flipped, merged and expired under questions | every answer exact; no deleted file stayed mapped |
| 18 wiped nodes under load, each with two kills of it or a source in the middle of the copy. Half had a file of 47 MB | every sum exact, though all data was by then a copy of copies |
| 379,260 PromQL points as their gaps were filled with awkward values | bounds can move outwards by what rounding allows, and those of `predict_linear` by more. Both builds do so, and `idelta` no longer does |

## Tests

The change to trains had deleted two tests of huge and cancelling sums, and said nothing. They are back, and pass unchanged. Listing the names of all tests in both builds found that.

The changed tests are as strict as before. Five of six faults that were put into the scheduler and the slots failed one of them. The sixth ranks every planned question as free.
`TestOnlyWideQuestionsWaitForWideSlots` missed that before its change too.

The upgrade test waited for the relay's log to name a mend. With 25 s more before the earlier relay stopped, none came, and the test failed. It now also goes on once every sum is saved, and passed both ways.

## The recorded check, with series

A third of the machines got two targets each. Accounts come and go, pods never return, and some scrapes are empty or break a limit. To the checker a scrape is one number that fixes its samples, so all its
checks of rivals, holes, terms, resets and backups apply unchanged. New ones judge which groups are listed, and that every other group lies within the unseen series. All 21 kinds of forgery were caught, six of them on series.

Eight runs under faults had 255,272 requests, 364,880 acknowledged scrapes and 1.46 million readings. Of 102,524 answers, 24,435 were on series. None broke a promise, once the checker followed the manual in three points.
The same records were then judged again.

- A bare selector takes a scrape from its own time. The manual lacked the exception for a later term's first slot.
- That can bring in a group of the slot before, also without a hold.
- An open label gets 400 until some target is declared.

**A second pass, on later code, had one refusal.** With one of six nodes frozen, a write with a rival got 503 after 10 s. One survivor kept dropping its rival, and the median of all writes had risen to 0.9 s on the shared host.
The cause was [a rival that is sent twice](rivals-on-slow-disks.md#a-rival-that-is-sent-twice), which is now mended. Its retry got the right verdict, and all other promises held. The check does not excuse it.

Not checked there: quotas, unknown values in the metric that is asked for, a metric as both stream and series, rates, and scrapes from real agents and relays.
