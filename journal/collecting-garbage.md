# Collecting garbage beside small questions

## The problem

In the storm at full size, the slowest 1% of small questions waited 51 ms, where 448d370c's had waited 21 on another host. We suspected the deriving of running totals.

Three nodes of one core each went through the storm with 5,000 machines, under `runtime/trace`. Apart from the moments of the kill and the freeze, the slow questions came in clusters of 50 to 100 ms, which is how long marking took: 47 to 82 ms, and 1 to 4% of the time.
With `GOGC=8`, the p99 rose from about 10 ms to between 60 and 100. So once marking takes over 1% of the time, it sets the p99. A larger heap, or more questions, bring it there.

A node had [twice its cores plus two as threads](query-scheduling.md), so that the operating system chooses among them. But Go marks on every thread that it has to spare, at the ordinary priority. Ten threads then share four cores.
A question waits for a core at each of its steps, and heavy workers get none, also while they hold a lock.

## The decision

**The node begins each collection itself, with two more threads than cores, and with heavy tasks on a quarter of them.** Go's own scheduler then does the choosing, and its idle markers give way within about 0.1 ms.
The runtime gets 30% more room than before and is only the fallback. The node begins at 68% of that, since the runtime never begins before 70%. So collections come about as often as they did.

## Measurements

Three nodes that each counted on four cores shared four with the asker, on a host whose load was 45 to 65 on 32. They held 10,000 machines for ten days, and 260 MB of pointers as ballast, to stand for a large archive's heap.
They got 400 level questions a second in an open loop, for 12 to 15 s a run, and builds took turns. Only each answer's status was checked.

| p99 in ms, with a collection every 3 s | small questions | all others |
|---|---|---|
| ten threads | 24.7; 29.7 | 63; 95 |
| six threads, and two heavy tasks | 17.7; 22.2 | 58; 60 |
| four threads, and one heavy task | 12.5; 13.6 | 34; 43 |

| the last, as first built, with `GOMEMLIMIT=1200MiB` | small: p99 | p99.9 | all others: p99 | processor ms a question |
|---|---|---|---|---|
| before | 20.5; 25.2; 31.5 | 51; 68; 90 | 52; 85; 82 | 5.4; 5.2; 5.7 |
| after | 13.1; 17.4; 18.4 | 20; 36; 57 | 33; 49; 61 | 4.9; 5.2; 5.6 |

Wide questions gain too, since they had stood still while marking lasted. **This was not timed at full size,** so how much of those 51 ms it explains is open.

### One node with cores of its own

We had first taken as many threads as cores. Then one node got three cores to itself and answered everything, with two more only for its barriers. Once its cores were full, that setting did harm: the p99 was 25 and 30 ms against 19 without the collector.
The text of wide answers, and small scans, held every thread for 10 ms at a time. The first version also stayed narrow until the sweep had ended, which on full cores is the next collection. It now widens when marking ends.

| p99 of small questions, with the ballast; four rounds of 4 s in turn | 600 questions a second | 300 small ones beside eight closed loops of wide ones |
|---|---|---|
| the runtime collects, on eight threads | 27.6 | 29.7 |
| three threads, and no heavy task | 14.9 | 35.7 |
| four, and none | 16.0 | 31.3 |
| **five, and one** | 12.5 | 32.6 |

So the gain is for a node that keeps up. One whose cores are full gains nothing, and may lose a tenth.

## What did not pay

These ran on nodes of one core, for three rounds of 5 or 6 s.

| tried | small questions' p99, ms | with `GOGC=8` |
|---|---|---|
| as it was | 12.4; 8.2; 25.9 | 60; 101; 95 |
| time slices of 0.2 ms for ordinary threads, and `SCHED_BATCH` for heavy ones | 13.4; 8.8; 23.6 | 87; 70; 80 |
| the same with `SCHED_IDLE` | 19.9; 9.3; 21.1 | 1,306; 169; 542 |

Short slices do nothing against the markers, which have them too. [Against other work](yielding-to-small-questions.md) they helped.

Marking must stop each thread once, and an idle one never gets a core beside the markers. Go has no setting for its idle markers.

## A second cause, found by reading

An asker whose small questions take over an eighth of the cores takes turns with others' wide ones. Deriving counted as another asker. So while a node derived what questions had lacked, a busy asker's small questions queued with the heavy jobs.
The node's own work no longer counts there. A test shows the wait with and without. It was not timed in a storm.

## What it costs

A collection stops all threads four or five times in place of three. The node looks at its heap four times a second, and more often when a collection is near. A burst that outruns that is collected by the runtime, with a heap up to 15% larger.
