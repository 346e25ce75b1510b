# Reading and merging in a storm

The level storm failed for lack of cores once a node was killed. Reading files took 14 to 16% of a node, and merges 7%.
The figures here are for 10,000 machines on three nodes of 2 cores and 4 GiB, on a busy shared machine. **Each storm is one run**, so shares of a profile say more than waits do.

## Merges give way

Merges now wait while wide questions wait for cores, for three minutes at most. A chore then rests for twice its length, and the scrub goes at a tenth of its pace.
At this size merges took only 0.45%, and in the shard that was watched they rewrote only today's parts. So the gain of up to 7% at full size is expected, and was not measured.

**A wrong design:** at first each lull began the three minutes afresh. One merge in each lull is as good as none. The clock now runs until no merge is due.

## How a file came into the cache decides what reads cost

A small C program read from 600 cached files of 1.65 MB at random. Processor ns for a read:

| filled by | ms a MB to fill | 200 B | 3 KB | 16 KB | 64 KB |
|---|---|---|---|---|---|
| `FADV_WILLNEED`, which brings single pages | 0.44, 0.48 | 1,200 to 1,750 | 1,700 to 2,800 | 4,500 to 7,100 | 14,100 to 16,600 |
| the same, with `O_NOATIME`, as are all below | | 870 to 1,450 | 1,600 to 2,100 | 4,000 to 4,600 | 12,700 to 14,800 |
| reads in order, of 256 KB | 0.45 | 2,100 | 3,000 | 4,700 | 12,400 |
| **reads in order, of 16 KB** | 0.21 | 1,360 | 1,420 | 2,600 | 5,500 |
| a mapping with `MADV_HUGEPAGE` | 0.03 | 720 to 870 | 900 to 960 | 1,800 to 2,000 | 4,300 |
| the same, and copied from the mapping | | 220, 270 | 520, 590 | 1,400 | 3,300 |

Linux enlarges the pieces with each round of its read-ahead, and small first reads make many rounds. A start now reads cold parts so. In eight files, the pieces grew to between 512 KB and 2 MB, though three ended in many single pages.

The mappings are quicker, and were not built into the program. A fault on a hung disk stops Go's collector and so the node, and filling a mapping can hold the process's memory lock while a failed read is tried again.

| levels at 300 a second | share of reading | of that, in the kernel's `preadv2` |
|---|---|---|
| without the descriptor's lock, whose own share had been about 0.8% | 15.6% | 12.8% |
| **and large pieces, and `O_NOATIME`** (0.6%) | 12.7% | 10.0% |
| and "Share the first records of recent days between scans" | 12.4% | 9.1% |

The last was taken out. Its gain is within the noise, and entries have since come to keep their hours.

## A prefetch that waited

A snapshot took 1.5% of a node. Half of that was one instruction: Go's test for a nil pointer, which read each source just before it was prefetched.
The prefetch now takes the pointer itself. The snapshot then took 0.8%.

## What needed no change

- Three nodes used 9.9 of 12 cores in the storm. A node that is dead for 10 s, one that stands aside for 10 s, and one that is frozen explain much of that. With all up, their processor times were mostly within a fifth of each other.
- Second seats alternate, so a dead node's shards fall evenly to the others. In the 12 s after the kill those read 110 and 470 MB, and the returning node then read 2.8 GB. A long queue still lets a shard go to its third replica.

A returning node now takes its shards before it reads ahead for those of others. It does not take them one by one, since its peers hear only whether it is ready.

## Left out

- Reads and bytes were not counted for each class of question.
- What a question reads from a cold disk still comes in single pages.
