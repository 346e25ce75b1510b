# Yielding to small questions when all cores are busy

## The problem

On six machines at 1,260 level questions a second, a node's trace showed eight goroutines ready to run at any moment, while up to four of Go's ten processors stood idle. Each step of a small question, such as reading its request or
taking its barrier's reply, had a p99 of 10 to 16 ms. Go wakes one thread at a time, and each woken thread first waited for a core.

It waited for two things. The text of wide answers, with gzip and TLS, was a fifth of the work, and ran at the ordinary priority for 5 to 20 ms at a time, on about two threads. And Linux lets a running thread finish its time slice of some 3 ms, however low its priority.

## The decision

1. **The long answer to a wide question is made and sent by a thread of low priority.** There are two for each core. They are no heavy workers, so a slow client holds no core. If all are taken, the request's own goroutine sends, as before.
2. **Lowered threads ask for slices of 4 ms,** which is more than ordinary ones have, and for `SCHED_BATCH`. From Linux 6.12 on, a thread with the shorter slice takes the core at once.
3. **Go gets three threads for each core,** in place of two. A lowered thread that has lost its core still holds one.

## Measurements

One node had three cores, and a router that was changed to answer everything there. Two more nodes answered its barriers on a fourth core, with the asker. The archive had 10,000 machines for ten days.
Eight closed loops of wide questions kept the cores full, beside 300 small questions a second. Builds took turns, for five to seven rounds of 2 or 3 s. There was no gzip or TLS, and only each answer's status was checked.
Short slices are 0.4 ms for the ordinary threads. Each block is one run, and only rows of one block compare.

| small questions, ms | median | p90 | p99 | wide answers |
|---|---|---|---|---|
| before | 3.5 | 10.9 | 23 | 4,942 |
| short slices alone | 3.5 | 11.1 | 39 | 4,829 |
| one heavy task fewer | 3.4 | 10.4 | 27 | 5,028 |
| | | | | |
| before | 3.6 | 10.5 | 22 | 7,409 |
| the text as a heavy job | 2.7 | 8.2 | 19 | 7,157 |
| one heavy task fewer for each text and light task | 3.2 | 9.7 | 22 | 7,628 |
| | | | | |
| before | 3.8 | 10.5 | 23 | 5,977 |
| the text as a heavy job | 2.6 | 7.8 | 16 | 5,987 |
| the same, and short slices | 2.2 | 6.2 | 12 | 5,958 |
| | | | | |
| before, in two runs | 3.9; 3.9 | 10.8; 10.8 | 21; 21 | 5,834; 5,597 |
| threads for sending, and short slices | 3.4; 3.1 | 9.4; 8.6 | 26; 20 | 5,335; 5,351 |
| the same, and three threads a core (f6b46d56) | 2.5; 2.5 | 7.2; 6.6 | 24; 18 | 5,016; 5,389 |
| | | | | |
| before | 3.2 | 9.2 | 20 | 6,005 |
| threads for sending, and three a core | 2.4 | 7.0 | 21 | 5,837 |
| f6b46d56 | 2.2 | 5.9 | 15 | 5,621 |
| | | | | |
| before | 3.6 | 10.6 | 20 | 5,620 |
| f6b46d56 | 2.4 | 6.5 | 25 | 5,325 |
| **with long slices for lowered threads in place of the short ones** | 2.4 | 6.8 | 20 | 5,520 |

**As built, the median and the p90 fall by a third, for 2% fewer wide answers. The p99 showed no gain.** That is one run. During the last three blocks the host's load was 100 to 270, and other programs take their time from lowered threads, so the p99 needs a quiet machine.

Short slices also let ordinary threads take the core from each other. With two clusters side by side, a small question then made three more switches, and cost 1.04 and 1.06 times as much. With the long ones it cost 1.06 and 0.96 times, so those replaced them.

The text as a heavy job did best, but its worker waits for the client. On a real network that would idle cores, and slow clients could hold every worker. It was three lines, and is not committed.

## Wrong guesses

- **That short slices would do it alone.** We tried them four times, and dropped them, before the text was lowered. Among threads with equal slices they change little.
- That the coarse timers delay the stealing of goroutines. With 60 µs in place of 500, the p90 was 7.9 ms against 6.9.
- That hedges were a cost, since 8% of the questions had one on six machines. In that trace they were 1.4% of the time spent in calls, so they were mostly of small shares.

## A silent peer

A barrier passed over a peer only once that shard had been outrun, or after 1.5 s of silence. So after a freeze, a question on each shard could wait up to 20 ms for the next tick. It now goes by the heartbeats too, which tell within 0.2 s in a small cluster. This was not timed.

## What is left

Flushes, merges and backlog still run at the ordinary priority, and so does the text of PromQL. On six machines, replication took 4.5% of the nodes, flushes and merges 4.7%, and patching and deriving totals 6.6%. None of those was cut here.
