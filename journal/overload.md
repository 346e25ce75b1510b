# A busy cluster, and an overloaded one

## The problem

At 1,000 questions a second 37% failed, and at 300 level questions a second the light ones had a p99 of 74 ms against a goal of 20.
This entry changes parts of [scheduling](query-scheduling.md).

It was measured on six nodes of one core each, with 40,000 machines and eight days of `running_jobs`. They can do about 330 level questions
a second (`then=avg`, in JSON). The asker sends at random times and never repeats a question. The host was shared, with a load of 40 to 60 on 32 cores.

## Causes

- **Totals had made a week of every site a light job.** The limit was 60 ms, from when that question took 700. So half of all the work ran
  at normal priority, in the same queue as the small questions, and with it every message and barrier waited for a core.
- **Rendering was outside the scheduler.** Each large answer started six goroutines at normal priority.
- **A question was refused late,** by a replica, after planning, fan-out and barriers, and was then offered to the two other replicas,
  which have not cached the shard. The Go client then asked each of the other nodes, and again every second.
- **Waits were judged by estimates alone,** and those were a third of the real times.
- **Newcomers starved everyone who had begun.** A new client's queue started level with the least served. With many clients that was always another
  newcomer, so a job that had had one task waited up to 19 s for its second. The new test found this; no run had many askers.

## What was built

A job is light up to 10 ms, and later 15. Merging and rendering take the question's class and its place in the queue, and are never refused. If no worker comes back for 10 ms, as
with a slow disk, they run by themselves.

The asked node turns a question away **before it asks anyone**, if 32 jobs are waiting there and its own share would wait over a second. It is itself
a replica, so its queue is a fair sample of the others', and no message is needed. If it alone is busy, the client's next try
goes to another node; a second 429 makes the client pause. Waits are estimates times the *pace*: what recent tasks took over what was expected.
Under strain cheap jobs pass costly ones, so the costliest are the ones refused. If a job has been passed for two seconds, nothing new of its
class comes in until it has run.

| considered | why not |
|---|---|
| each reply carries its node's backlog | the asked node's own queue says nearly the same, and is never stale |
| CoDel: refuse while the oldest job has waited a second | it learns of an overload a second late, and then swings between an empty queue and two seconds |
| a limit on time alone | twenty panels of a cold dashboard would be refused, though their askers wait for each answer and so limit themselves |
| `SCHED_IDLE`, or long time slices, for heavy workers | beside a spinning thread of niceness 10, a sleeper already wakes within 0.2 ms at p99; with those, 0.7 to 1.1 and 0.2 |

## Measurements

One run of 10 s each. Waits in ms.

| offered a second | build | answered a second | light p50, p99 | week p99 | refused; their median wait | timeouts |
|---|---|---|---|---|---|---|
| 250 | before | 254 | 8.2, 106 | 399 | 0 | 0 |
| | after | 251 | 5.1, 27 | 422 | 0 | 0 |
| 450 | before | 376, and the queues still grew | 16, 713 | 2,703 | 0 | 0 |
| | after | 420 | 5.2, 34 | 1,432 | 131; 2 | 0 |
| 900 | before | 593 | 37, 4,353 | 9,894 | 989; 2,078 | 19 |
| | after | 748 | 6.4, 63 | 2,909 | 788; 1.6 | 0 |

More than 330 are answered because the refused ones are the costly ones.

`lacuna bench` uses the Go client, which asks again after a 429, and counts such a call as failed even if it then gets through. At 700 a second, over twice
the capacity, with the storm: no live write failed, nor any but 4 to 13 of 6,000 to 10,000 light questions, but 95 to 97% of the weekly ones were refused at least once. Second
tries were then most of all requests. With pauses that double, the light p99 went from 232 and 360 ms to 159. Some nodes shunned each other now and then in that overload, which is not mended.

At 280 a second, on six nodes of two cores that used about six together, and with one killed, every class met its goal: 14, 29, 64, 72, 93 and 67 ms. That is one
run, on 21 days of one metric.

The first full-size runs refused 67 of 20,000 questions at 1,000 a second, all after the kill. So the limit became two seconds, and a passed job closes the door only
after three, and only behind a second of work. The figures above are from before that.

## Hedges and homes near saturation

On a sound cluster, hedges were 3 to 7% of the wide work by its estimate, and more in truth, since they go to replicas that have not cached it. At
saturation another 3 to 8% left its home because queues of a second differed by 50 ms. A wide share is now slow at three times the others' time, and at ten times
while the asked node has no idle core. A home keeps its shard until its queue is twice another's. At 300 `over` questions a second, which is just
too many, hedges in 12 s fell from 437 to 178. The gain in capacity was within the noise.

The slowest light questions were the largest sites grouped by a label. Their estimates reach those of a week of every site, which left out that
week's 40,000 reports. Reports now count towards the rank, and the limit for a light job is 15 ms. At 65% load the light p99 was 23 ms before and 18 after, in one run each.
A cut slice's buckets were also overestimated, 1.7 times beside other work, which kept the largest site with 1,000 buckets heavy. That estimate was halved; the gain was not measured.

Rounds of [shared barriers](shared-barriers.md) begin only with 20 ms of light work waiting, which is now rare. Letting heavy requests wait for a round would save
about 2.5% at saturation, by an estimate from the frames. It was not built.

## The client after a stall

One run on separate machines collapsed with 12,000 handshakes. We put the Go client behind a link that was 85% full, and stopped that for 2.5 s. All nodes
became suspects. The first to be heard again then got a copy of every waiting call, each on a new connection, just when the link was fullest.
A copy now goes only to a node that has been well for a second.

| three runs of 4,501 calls each | extra requests | connections | timeouts |
|---|---|---|---|
| before | 68, 179, 219 | 499, 689, 723 | 0, 10, 0 |
| after | 7, 9, 6 | 480, 485, 430 | 0, 0, 0 |

My first guess was that a reply which is still arriving should count as a sign of life. One run showed no gain. This model always recovered in the end, so
**the collapse itself was not reproduced,** and this may not be its cause. [Thorough gzip for slow replies](answer-cost.md#a-gzip-of-our-own) was another amplifier.

## Two watchers

`ingest/dispatch.go` and `query/fanout.go` both look at requests in flight on a ticker, and share the gauge and the heartbeats. They were not joined. A write
takes the first verdict for each shard, and tries failed replicas again until a deadline. A question's reply is merged over its shards, so a hedge wins only as a whole, and
its lateness is judged against the question's other shares. What is left in common is the ticker.
