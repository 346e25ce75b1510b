# The size of the cache, and who has it

## The problem

Every benchmark of one question had run with a cache that held everything. The first run with the real budget showed what that had hidden.

All runs here: six virtual machines of four cores with `GOMEMLIMIT=6400MiB`, TLS, 90 days of one metric and a week of four, JSON, a paced backlog, no
node killed. A node gets under three of its cores there. Each figure is one run of 20 or 30 s, and a profile of one node.

The cache was a fixed quarter of that limit, 1.6 GB, with pages and totals competing as equals. At 300 questions a second:

| mix | failed | a node's time |
|---|---|---|
| `over` | 446 of 9,056 | 20% loading blocks. It had missed 340,000 pages, where its home shards have about 15,000 |
| levels | 759 of 8,785 | 35% deriving totals, which were supposed to be derived once |

Levels, the cheaper question, did worse. Three things fed one another.

1. **Deriving totals read pages through the cache,** several times the totals' own size. So making one day evicted others.
2. **A page looked popular on arrival.** It is put in again for each block that it loads, and the admission policy counts each of those as a use.
3. **The router relieved a busy home by asking any other replica,** the third included, which keeps no totals. That made a question many times dearer just when time was short.

## What was tried

| change | commit | levels at 300 a second | `over` at 300 a second |
|---|---|---|---|
| none | | 759 of 8,785 failed; deriving 35% | 446 of 9,056 failed; loading 20% |
| the cache takes what the rest of the heap leaves, up to 3.6 GB (with huge pages) | 0e1c2b2 | 20 of 5,957; deriving 11% | 314 of 6,027; loading 5% |

That cured the misses, and `over` still failed: those machines are out of processor time at that rate whatever the cache does. The cache was also still full of pages that nobody asked
for, since warming a stand-in's totals had loaded them. The next three changes went in together (c900684), so their gains are not known apart:

- Totals have their own half, and pages get what they leave.
- Warming for a shard of which the node is not home adds no page.
- The third replica counts as a second further away, for a question that uses totals or summaries.

After them, at 150 a second, a node missed 30 of 466,000 look-ups of totals, deriving was 3% of its time, and the cache held 2.0 to 2.6 GB. The run before had missed 1% of them in a full cache, but at twice the rate.

Sparing all of a stand-in's pages would leave it cold just when its home fails. So it keeps those of the last eight days (97a317e). That took the cache from 2.6 GB to 3.2, and was not timed by itself.

On one host with 24 cores, the fixed quarter had made this version slower than the first, with timeouts at 200 questions a second.

**Why not just a larger fixed share?** Requests may hold a third of the memory, and unflushed readings a gigabyte. A fixed 3.6 GB beside both would put the live heap over the limit in a storm, where the collector
then runs without pause. So the size is set after each collection, from the live heap. It is not set on a timer: the live figure is only as new as the last collection, so
after shrinking, a timer would see the same heap beside a smaller cache and shrink it again.

## Huge pages lost, for scans

A scan jumps through gigabytes, so misses of the TLB looked like a cheap win. Commit f7f8a1c advises the kernel to use huge pages for the heap. Three nodes ran with it and three
without, and then the other way round, so that the machines' own speeds cancel.

| processor seconds in 15 s, at 150 a second | nodes 0 to 2 | nodes 3 to 5 | gain |
|---|---|---|---|
| levels; huge pages on the first three, then on the others | 71.1, 80.5 | 62.0, 66.6 | 2.6% |
| `over` | 93.3, 108.1 | 87.2, 94.1 | 3.6% |

The same machines differed by 10% from one run to the next. For 3%, the advice had to be given by allocating and freeing one huge slice, trusting Go to reuse its addresses. It was taken out, and
came back later for what it gains in [a backlog](backlog-memory.md).

## What is left

The profile is then flat. For `over`, tiles are 28% of a node's time, holes 15%, summaries 11%, gzip 8% and reports 8%. For levels, sources outside totals are 24%, gzip 15%, and totals 14%.
No one change gives the factor of two or more that the goal on separate machines needs.

With all 52 billion readings, a node's home pages are several times its cache, and 90-day `over` questions about all five metrics load blocks all the time, [as was measured later](full-size.md#where-the-time-goes).
