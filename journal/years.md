# Three years of machines that come and go

## The problem

The inventory and the store each had a test of three years, and each stayed level. Nothing had run whole nodes for longer than
their retention. `e2e/years_test.go` does: it moves the clocks a day, confirms them, and has 2,000 machines arrive, write and leave.
It grew at once. With five days kept, from day 8 to day 108:

| | day 8 | day 108 |
|---|---|---|
| heap of a node | 41 MB | 317 MB |
| day files | 0.97 MB | 3.81 MB |
| other files | 4 MB | 28 MB |
| start | 0.23 s | 2.5 s |

All runs here shared a machine with a load of 40 to 170 on 32 cores, so the sizes are sound and the times are rough.

## What grew

| what | why | the change | by itself |
|---|---|---|---|
| anchors in the floor | A source left the store at its End fact. One that is declared with its end, as by an import or a restore, has none. The store's own test gave every source one | expiry asks the inventory whether the machine has left | day files stay within 4% for three years |
| old snapshots | 256 were kept, or 2 million copied entries, reckoned at 40 bytes each. They take 85 | those older than a minute are freed | 516 MB of the three nodes' growth above |
| cached totals and summaries | those of expired days stayed until the caches were full. Each summary also held its slice, with 256 machines that no limit counted | they are dropped at each horizon, and the pointer is weak | with 90 days kept, a node's heap on days 93, 193 and 293 was 290, 375 and 453 MB, and then 289, 296 and 333 |
| the ledger's file, Raft's log | cut after 32 MiB and 4,096 entries, which a few large declarations a day reach in years | a quarter of the inventory's size, and 256 entries | not measured apart |

Saving End facts for machines that are declared with their end was the other way to mend the floor. It would cost an import a
write for each source, and leave what is in the floors already.

A wrong guess: the first version asked the snapshot of a minute ago, as expiry does for broken limits. That one does not know of the
machines that the same horizon drops, so the floor held them until the next. That delay is only for readings that a question may
still need, and an expired machine has none.

## How the test compresses time

A bubble of `testing/synctest` would tick every replica 50 times for each simulated second. So the test jumps the wall clock,
which the replicas and the warmer now take from the node too, and shortens the two waits that run on real time. Two nodes are never
restarted, so their leaks add up. It judges sizes alone: times are printed, since a busy machine would fail them.

The full run in the manual was made before totals were cached in volumes of 16 days. A second one after that, at a load of 150, was
stopped at day 493 for lack of time. Its heaps were 333, 330, 356, 489 and 350 MB. The fourth failed the test and was gone at the next
check-up, so it was no leak, but no profile was taken of it. The test then weighed a heap again if it was over its limit, which left a passing peak in the
first weight, and so in the limit. Now every check-up takes the least of eleven.

**The full run still fails**, so those peaks were not momentary. At e668cb9 its heaps were 342, 450, 388, 507 and 497 MB, against a limit of 436.
Much of that is the test's own: the node that it stops at each check-up sometimes stays reachable in the process, and then weighs as a fourth. In a
small run, a restart took the heap from 99 to 130 MB for over a minute. Without the restarts, the full run gave 342, 359 and 412 MB, and then 403 to 425 MB up to day 893. What holds
a stopped node was not found, and the rise of a fifth is not explained.

One more full run, at 6aa01ac on an idle machine, passed in 308 s, with a heap of 320 to 374 MB. Nothing had been mended since the runs that failed, so it does not
explain them. Before the present caches a run had 289 to 339 MB. Heap profiles [later found what rose](bugs/heap-rises-over-years.md).

## A relay's declarations

After each declaration, a relay listed its whole site, retired machines included, to learn the terms of the new ones. With 2,500
machines of 20 metrics arriving at a time, 20 such batches were not saved within 210 s, in three runs. It now asks for them by name, and the next
run saved them in that time. The load differed between runs, so the gain is not known more exactly.

## Caps for life

- **Tokens.** Revoked ones were kept so that none could come back, and every request searched them all. Only one kind can come back:
  the admin token in a node's `node.pem`. So revoked admin tokens stay, and of the others the last thousand, for a better message.
- **Metrics.** A name leaves with its last machine. Its id is not used again, which costs 16 bytes, because totals are cached by id.
- **Sites** keep their empty slices, and so a limit of 200,000 for life. Slices are indexed by id everywhere, and a new site every day
  would reach it in five centuries.

## Metrics without readings

48 sites of one machine with 1,000 metrics, declared an hour before, took 313 MB and 0.2 cores on an idle node. With five metrics it
was 9 MB and 0.07. The warmer made totals and summaries of nothing, and found each slice's metrics by a linear search. Skipping
sources without a reading, with a binary search, gives 15 MB and 0.08 cores.

## 300,000 retired machines

With five metrics each, all with readings, every one of three nodes holds 1.5 million sources. A start took 19 to 22 s of processor
time, and most of its wait was "catching up with its peers". A pull asks about 1,024 sources at a time, and both sides sorted all of the
shard's for each request. Keeping the sorted list gives 7.6 to 8.1 s on the same folders. The profile of the rest, as far as it was
taken, is allocation: 250 bytes for each source in the store, 130 for its one hole, and 120 in the inventory. Moving the empty head out of a
retired source is the next gain, and was not tried.
