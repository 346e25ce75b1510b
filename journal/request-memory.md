# One account of memory for all requests

## The problem

Requests within the documented limits took nodes of 8 GiB down: 120 listings of 500,000 streams, 8 gzipped
declarations, 1,000 requests for series or charts. Seven clients that stopped reading a listing blocked all
declarations. A legal query got 429 for ever.

There were four separate bounds: a budget for queries, a semaphore for declarations and listings, another for
Prometheus replies, and the write queues. Two guessed sizes badly (512 bytes a listed machine, however many streams it
had), one was asked only after the reply was built, and charts and matchers had none. Only the first knew askers apart.

## The design

`internal/memory` has one account, a third of the node's memory. A third, because the heap may double between
collections and the store needs the rest. Every request but `/v1/ready` opens a reservation, which travels in its context.

| rule | what it gains by itself |
|---|---|
| An asker may hold no more than stays free (Choudhury and Hahne's dynamic threshold, from switch buffers) | Fair shares with no count of askers and no scan: one comparison. There is always a share left for a newcomer. |
| Small and large requests count apart, and large ones leave an eighth | Behind Grafana all users are one asker, and a dashboard must not wait for an export. |
| An asker's only large request may take up to three quarters; more is 413 | No request gets 429 on an idle node. |
| The asked node's own scan counts as part of the request | This was the endless 429: the answer's claim and the scan's claim were one asker's two claims, and each blocked the other. |
| Requests wait up to 2 s, in order for each asker | A crowd of small requests is served, not refused. Replicas and tasks on a core never wait. |
| Of two that hold much and need more, the younger is refused | Bodies of unknown length grow as they inflate, and would deadlock until both timed out. |
| A slow client is cut off, but only while an asker with less is waiting | A deadline for each MiB lets a reader keep 500 MB for four hours. A shorter one would break honest slow links all the time. |

Memory was only half of it. A thousand charts at once, each in its own goroutine, take the cores from heartbeats.
So listings, series, charts, declarations and costly matchers now run as jobs of the query scheduler, which already
shared cores between askers and stopped when a context ended. Listings are streamed, and a `limit` on series bounds
what is kept while collecting.

## Figures

Three nodes of 8 GiB and four threads, on loopback, on a host that was busy with other work. Peak resident memory:

| load | peak, MiB | replies |
|---|---|---|
| 120 listings of 500,000 streams | 786 | all 200 |
| 8 declarations that inflate to 64 MiB | 638 | one 413, seven 429 |
| 1,000 requests for 200,000 series | 534 | 167 answered, the rest 429 |
| 1,000 charts of 20,000 buckets | 1,046 | 471 drawn, the rest 429 |

The account's work for one small write (`BenchmarkSmallWrite`: open, three reservations, release, 40,000 askers) is
0.56 µs on one core and 0.93 µs with four contending. At 6,700 writes a second that is under 1% of one core, so the
one mutex was not split.

## Wrong guesses

- The first rule for cutting off slow clients took every slow request of any asker who held more than the waiter.
  With four equally greedy askers whose client was merely busy, it cut 172 of 300 replies. Now the holder must have
  twice as much, and only as many are cut as the waiter needs.
- With memory mended, one series of ten million buckets over 40,000 sources no longer got 429. It ran instead, and by
  the cost model would have for 80 minutes of processor time. Hence the limit on sources times buckets.
- A query whose answer fitted could still fail late, in the asked node's scan. It is now judged beforehand, at three
  times its answer's size.

## Connections

Idle connections need no token, and used up the descriptors of the log. Refusing new ones at a limit would let idle
clients keep all others out, so the node closes an old one: first those that never made a request, then the longest
idle, then a request of the host with most. Day files went from half of the descriptors to a quarter, since a file
past that is only opened again, while an agent past the limit costs a handshake for each write.

## What is counted late, or not at all

A replica's reply is counted once it has arrived, where it is larger than the estimate (listed holes). A write that
another node forwards is counted once it is decoded. The inventory itself is not on the account: nothing bounds how many
sources are declared, one request after another.

## Questions kept writes out

With 1,000 questions a second, far more than six nodes could answer, a quarter of the live writes got 429 for want of memory. The last eighth was kept for small requests, but
most questions are small, and thousands were waiting. The benchmark also asks and writes with one token from one address, as a scheduler might, so its writes queued in its questions' share.
A question can be asked again, while a refused reading makes every answer less complete. Writes now have shares of their own, and only they may take the last thirty-second, which is 67 MB on a node of 8 GiB.
