# Collecting garbage beside small questions

## The problem

In the storm at full size, the slowest 1% of small questions waited 51 ms, where 448d370c's had waited 21 on another host. We suspected the deriving of running totals.

Three nodes of one core each went through the storm with 5,000 machines, under `runtime/trace`. Apart from the moments of the kill and the freeze, the slow questions came in clusters of 50 to 100 ms, which is how long marking took: 47 to 82 ms, and 1 to 4% of the time.
With `GOGC=8`, the p99 rose from about 10 ms to between 60 and 100. So once marking takes over 1% of the time, it sets the p99. A larger heap, or more questions, bring it there.

A node has [twice its cores plus two as threads](query-scheduling.md), so that the operating system chooses among them. But Go marks on every thread that it has to spare, at the ordinary priority. Ten threads then share four cores.
A question waits for a core at each of its steps, and heavy workers get none, also while they hold a lock.

## The decision

**The node begins each collection itself, with as many threads as cores, and with heavy tasks on a quarter of them.** Go's own scheduler then does the choosing, and its idle markers give way within about 0.1 ms.
The runtime gets 30% more room than before and is only the fallback. The node begins at 68% of that, since the runtime never begins before 70%. So collections come about as often as they did.

## Measurements

Three nodes that each counted on four cores shared four with the asker, on a host whose load was 45 to 65 on 32. They held 10,000 machines for ten days, and 260 MB of pointers as ballast, to stand for a large archive's heap.
They got 400 level questions a second in an open loop, for 12 to 15 s a run, and builds took turns. Only each answer's status was checked.

| p99 in ms, with a collection every 3 s | small questions | all others |
|---|---|---|
| ten threads | 24.7; 29.7 | 63; 95 |
| six threads, and two heavy tasks | 17.7; 22.2 | 58; 60 |
| **four threads, and one heavy task** | 12.5; 13.6 | 34; 43 |

| as built, with `GOMEMLIMIT=1200MiB` | small: p99 | p99.9 | all others: p99 | processor ms a question |
|---|---|---|---|---|
| before | 20.5; 25.2; 31.5 | 51; 68; 90 | 52; 85; 82 | 5.4; 5.2; 5.7 |
| after | 13.1; 17.4; 18.4 | 20; 36; 57 | 33; 49; 61 | 4.9; 5.2; 5.6 |

Wide questions gain too, since they had stood still while marking lasted. **This was not timed at full size,** so how much of those 51 ms it explains is open.

## What did not pay

These ran on nodes of one core, for three rounds of 5 or 6 s.

| tried | small questions' p99, ms | with `GOGC=8` |
|---|---|---|
| as it was | 12.4; 8.2; 25.9 | 60; 101; 95 |
| time slices of 0.2 ms for ordinary threads, and `SCHED_BATCH` for heavy ones | 13.4; 8.8; 23.6 | 87; 70; 80 |
| the same with `SCHED_IDLE` | 19.9; 9.3; 21.1 | 1,306; 169; 542 |

Marking must stop each thread once, and an idle one never gets a core beside the markers. Go has no setting for its idle markers.

## A second cause, found by reading

An asker whose small questions take over an eighth of the cores takes turns with others' wide ones. Deriving counted as another asker. So while a node derived what questions had lacked, a busy asker's small questions queued with the heavy jobs.
The node's own work no longer counts there. A test shows the wait with and without. It was not timed in a storm.

## What it costs

A collection stops all threads four times in place of three. The node looks at its heap four times a second, and more often when a collection is near. A burst that outruns that is collected by the runtime, with a heap up to 15% larger.
