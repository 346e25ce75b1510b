# The write path: forwarding, hedging and where the time goes

## A failed node must cost a moment

Any replica can be a write's origin, so the node that takes a request uses itself where it can, and makes one call to each other
origin. The question was when to ask a second one.

A timer alone must be short, or the stall is long; but under overload a short timer doubles the work just when there is
none to spare. So there are two triggers. Heartbeats, on a connection of their own, suspect a silent peer in about 130 ms however
busy the other connections are. A timer of at least 120 ms, or four times the recent reply time, covers a node that answers
heartbeats but has a stuck disk. An origin that says it is busy is not hedged at all.

With six nodes and live writes sent to five of them, the longest write took 30 ms when the sixth was killed and 84 ms when it
was frozen. During an unpaced storm it took 159 and 123 ms. Each is one run.

Heartbeats are not free. With the replicas' own ticks, an idle node in a cluster of twelve used 13 to 17% of a core on a
virtual machine, mostly in system calls and wake-ups. Sending all of a node's heartbeats at the same instant changed nothing, and we dropped it.
They are now quick only towards a peer that owes a reply; see [scaling](scaling.md).

## The profile

We expected HTTP and parsing to matter most. They were 4% of the time for binary backlog, and 13% for live readings. These
figures are from three nodes on eight cores of a busy machine, so processor time says more than rates do.

**Live readings were waiting for memory.** Each touches another source, on three nodes, and look-ups in two large maps
took 40% of the time. The store now remembers which source followed which, claims are kept in pages of neighbouring sources, and
a run that continues its source skips the tree of holes (d0e0021). A live reading cost 5.7 µs over all three nodes before, and
2.3 to 3.6 µs afterwards, though the machine's load differed too. Back to back under the same load, the first two changes alone gave 6.0 and 4.7 µs. What is
left is spread thin. Three million a second needs 2.7 µs with every core busy; the best run was 2.15 million.

**Backlog is encoding and copying.** It costs 100 to 130 ns a reading over the three nodes. In a long load, a quarter
is encoding files, a fifth copying into the head, and a tenth each decoding batches and warming summaries. The copy could go if each long run owned its
memory; today runs share their request's, and keeping one would keep it all.

**Huge pages lost.** Asking the kernel for them under the Go heap (5d679fc) made live writes 7 to 26% cheaper in four
pairs of runs, and backlog anything from 27% cheaper to 48% dearer. We removed it.

**Headroom for the collector.** A node that has just started has a small heap, and a storm allocates hundreds of megabytes a
second. With 256 MiB of headroom a live reading cost 3.0, 2.3 and 3.0 µs, and without it 3.3, 2.9 and 3.1. We first got that from an
untouched block of ballast (3d07ef8), but in one of twelve idle nodes the block was resident all the same. The collector's
percentage is now set after each collection.

## A second pass at live readings

The first figure against other stores, 0.72 million a second, was mostly the measurement: under a second of work, just after a
restart. `lacuna bench peers` now gives live readings a metric with a period of 100 ms, warms up, and times ten seconds. By that measure, with three nodes and the
writers on four cores of a busy machine, a reading cost 2.8 to 3.1 µs, and 1.1 µs in single-node VictoriaMetrics.

About half of that was for each batch (system calls, wake-ups, messages), since a request spreads over so many shards that a batch
has about a hundred facts. The other half was cache misses for each fact. We went for those (0831d10):

- A machine's name is guessed from the machine before it, and only compared. The look-up had been 9% of the time, and is now 3%.
- Sources and claims are found in pages of 32 neighbours, through a cursor.
- A batch is compared with the store in one pass under one lock, which finds the facts that merely continue their source.
- Replicas decode into memory that goes round, and the origin writes each fact once, straight into its shard's part.

In four alternating runs the cost went from 2.83, 3.08, 3.02 and 3.00 µs to 2.33, 2.52, 2.52 and 2.75. On four cores a later
run, with the machine busier, gave 3.59. We had expected half. The
misses mostly moved to whoever touched the memory next: a whole tick is in flight at once, and each replica meets a fact's memory twice, a sync apart.
No function is now over 8%.

| also tried | µs a reading, with it and without | |
|---|---|---|
| reading a batch's sources ahead in a tight loop, so that their misses overlap | medians of five: 3.01 and 3.05 | removed; it is in 0831d10 |
| keeping goroutines for the replicas' events, where growing new stacks was 3% of the profile | 3.01 and 2.99 | likewise |
| huge pages again | 3.02, 2.63, 2.46 and 2.98, 2.49, 2.73 | not kept |

The machine's noise was larger than any of those differences.

The paced storm of the headline run costs about one core of 24, with six nodes. Its 600 requests a second are small, so that is
syncs (12%), sockets and wake-ups; putting facts into the store is 5%. We left it.

## Filling gaps

Two fifths of the time went into the tree of holes, where every run unpacked a leaf, packed it again and copied its path. We guessed that
random order was dearer for its cache misses, and gathered a shuffled write's facts by machine at the origin. That alone
took 900,000 gaps from 14.8, 13.7 and 14.3 s of processor time to 13.7, 12.7 and 14.1, against 11.2 in order. It did let a source's facts be applied
together, with one change to a leaf for all that fall in it (d64ec26), and that halved both: 5.1 s in order and 6.3 s at random.
The difference in seconds halved too, but as a share it is still a quarter. It is spread over the tree, the head's index and the warming of summaries.

## A third pass at live readings

The goal is 3.8 million a second on eight cores, or 2 µs a reading. **It is missed:** 2.0 to 2.4 million, at 2.6 to 3.3 µs. [The quiet runs](backlog-memory.md#on-a-quiet-machine) have the totals. Unless it says otherwise, each row here is from an overloaded machine.

| change | before | after |
|---|---|---|
| the log is padded with zeros, and only its data is synced. Median of a bare sync of 8 KB, with three writers | 956 and 704 µs | 489 and 548 µs |
| the small events of many shards share a worker, which syncs and sends once. Reads and writes of all nodes, for a request of 1,000 readings | 41 | 24 |
| the same: processor time of a write of five readings, on six nodes, without TLS | 0.65 ms | 0.45 ms |
| asking memory for a batch's sources ahead, again; million a second on the quiet machine; not kept | 1.59, 2.01, 2.09 | 2.14, 1.87, 1.98 |

What is left is as thin as before: the store 17%, warming the new sources' empty past 15%, system calls 11%, names 8%, allocation 7% and the scheduler 6%.
