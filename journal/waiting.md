# Good enough, and waiting for it

## The problem

At 99.1% coverage, 2% of the demo's site-hours are complete, and no site-day. A scheduler that polled every 5 s lost a site from 39 of 103 answers,
each time for a reading that was merely late. Bounds only narrow, so the archive can say when a decision is final. It had no way to be asked that.

The target was that 2,000 waiting schedulers slow the headline's mix by no more than a tenth, also while backlogs flush.

## What the words mean

| choice | why | what lost |
|---|---|---|
| A relative tolerance is a share of the bound nearer to zero | All bounds within good ones are then good, so a mark never goes back | A share of `observed`, which can be NaN, lie outside the bounds, and fall |
| A point that is only possible is never good enough | Whether it is there is the larger doubt | Going by its bounds alone, which a filter cuts narrow |
| Only a filter or a top-k can be `decided` | `sum(load)` is certainly there from the start, so it would never wait | Deciding every expression by its presences |
| With a tolerance, `decided` does not end a wait | Good enough implies decided, so the tolerance would never count | The first of the two |
| `settled` waits for slow sources too | Otherwise an hourly metric's last day would never be complete | The rule of `lacuna now`, which leaves out those over five minutes |
| A stopping node answers 503 | Every client already turns elsewhere on that | An early answer with one more reason, which each script would have to handle |

Answers with a tolerance or a wait are decoded, marked, and spelled by the JSON library, as calendar answers are. The renderer and the binary encoding
are untouched, so other answers keep their bytes. The price is 400 bytes of account for each cell, and slower text for large answers, which was not measured.

## Three designs

All three ask the whole question again, so the only issue is when.

1. **Poll** each second. It is ten lines. See "Try waiting questions again every second, for comparison".
2. **Watch, with full looks.** A replica holds a call, and the store signals it when a fact changes one of its sources within its span. It then looks at every
   source's holes, and at what is given up. It also looks after a barrier of its own, every 5 s. This is "Wake waiting questions by what changed again".
3. **Watch, with cheap looks.** One source is enough to show that holes may still fill, as one literal shows that a clause is not yet false. The checksum
   reads only timelines, nothing is looked at without a signal for 30 s, and a shard's watches share their barriers. This is "Make watches cheap enough for thousands", and was kept.

Watching alone does not help while a backlog flushes, since then everything changes. So in 2 and 3, tries that may fail share a 64th of the cores, and a question
that needs a complete answer is not tried at all until its last hole closes.

## Measurements

```sh
lacuna bench --nodes 3 --cpus 0-11 --machines 20000 --days 21 --other-days 3 --runs calm --mix levels --json \
  --rate 560 --questions 7 --duration 45s --warmup 8s --schedulers 2000
```

Three nodes had four cores each, of a virtual machine with 32 (AMD EPYC). The backlog flushed throughout, and no node failed. Each table has its runs in the order in which they were made.
"Stolen" is how long the machine's processors waited for their host, in seconds. Where it is high, the run says nothing. No answer was wrong.

| schedulers | mean of the mix, ms | median | p99 light | p99 hourly week | cores | stolen |
|---|---|---|---|---|---|---|
| polling | 3,555 failed | 317 | | | 8.8 | 614 |
| none | 901 failed | 40.7 | 3,407 | | 8.3 | 677 with the next |
| full looks | 241 | 12.9 | 2,318 | 2,916 | 9.0 | |
| polling | 19.47 | 6.38 | 25.7 | 502 | 9.9 | 3 |
| none | 8.39 | 4.57 | 14.4 | 72 | 6.9 | 11 with the next |
| full looks | 9.48 | 4.81 | 17.5 | 109 | 7.8 | |
| polling | 12.64 | 5.70 | 21.5 | 153 | 9.5 | 2 |
| none | 7.09 | 4.05 | 13.5 | 46 | 6.0 | 2 with the next |
| full looks | 8.59 | 4.49 | 16.3 | 83 | 7.3 | |

Polling took 3 to 3.5 cores, and made the mix 78% and 132% slower. Full looks took about one, and made it 13% and 21% slower, which missed the target.
We had guessed that a look was far cheaper than a question. A profile of one node gave looks 1.68 s in 20 and the schedulers' scans 0.96. Half of a look
was finding each machine's terms by name, to learn what is given up. With cheap looks they take 0.44 s, and the scans the same 0.96.

| schedulers | mean of the mix, ms | median | p99 light | p99 hourly week | cores | stolen |
|---|---|---|---|---|---|---|
| none | 7.78 | 4.34 | 13.9 | 61 | 6.6 | 0.4 |
| cheap looks | 225 | 11.4 | 1,925 | 3,843 | 7.4 | 517 |
| none | 202 | 8.62 | 2,203 | 2,853 | 7.8 | 423 |
| cheap looks | 25.0 | 5.85 | 339 | 737 | 7.7 | 175 |
| none | 8.99 | 4.64 | 16.9 | 75 | 7.1 | 78 |
| cheap looks | 8.08 | 4.30 | 14.2 | 73 | 6.8 | 3 |

Only the first and the last run were undisturbed. Between them the mean is 4% higher, and the median and the small questions' p99 are level. The p99 of the four wide classes is
20% to 46% higher, while two undisturbed runs without schedulers differed by 55% there. So one pair meets the target for the mean, and the tail of wide questions is not shown to.
If that is real, the likely cause is that one write to a popular site wakes hundreds of looks at once, ahead of wide work. They could be paced.

Processor time is steadier. On a shared host, with two days of history and 20 questions a second, three alternating runs used 0.6, 0.7 and 0.7 cores without the
schedulers, and 1.2 each with them. That is 8% of what the full mix takes. Their own 33 questions a second, each asked at least twice, are the largest part.

The price of the 64th shows in the same set-up. One more question, with the same token, returned 23 to 30 ms after the write that completed it, five times of five.
With a tolerance and a hole left, it took 14.7 s and 6.5 s just after all sites had returned, and then 0.13 s three times.

## Wrong guesses

- **A missed change costs nothing if the first watch just counts as one.** That asks every question twice, and by estimate those tries alone would fill the 64th. The first try
  now fetches its checksums before it scans.
- **The availability report can judge `given_up`.** The seeded world found waits that gave up while `may_fill` was above 0. The waits were right: a doubted pause counts there
  as time that may fill, though no reading can.
- **Then a report's listed holes can.** A metric's report also lists a tail for a stored scrape whose sample is not finite. The check now takes a target's own holes.

## Who asks

`lacuna top` could have added up the time from request to reply. In an overload that blames whoever stands in the queue. It shows instead the time of each task on each replica,
which the scheduler measures anyway for its shares. That leaves out planning and rendering on the asked node. Metrics with a label for each token were the other choice, but users are
too many for that, and any token may name any number of them.
