# Where the time goes at full size

**The question.** With all 52 billion readings on six separate machines, with TLS, in a storm with a node down: how far is each phase and each class of question from the hardware's limit, what do the nodes do meanwhile, and why are the last ones last?

One host cannot say. It has disk for half the archive, its nodes share one disk and no network, and six nodes leave it too few cores to check 1,750 answers a second. The smallest cluster that can is six machines for the nodes, three that ask, and one for the sources.

## Method

Six machines of six cores ran the nodes, in three zones, each node with a quota of four cores and 8 GiB. The other two cores carried the network's tunnels. A round trip took 2 ms. They held 51.4 billion readings of 40,000 machines.
Each run began on a fresh copy with empty file caches, and had 25 s of questions to warm up. The sites returned at 5 s. A node was killed at 15 s and started at 25 s with an empty cache, and another was frozen from 60 s to the end at 75 s.
Each row is one run. The hosts took up to 1.6 cores from single nodes for other tenants. No answer was wrong, and no reading was lost.

The nodes' time comes from their cgroups, the kernel's pressure and disk counters and their own metrics, each second, and from profiles of two nodes from 15 s to 45 s.

**The limit** counts what an answer cannot do without: 0.15 ms for a small question's messages and 0.7 for a wide one's, 55 ns for a cell's text, 35 for a report, 30 for each slice and edge of a bucket, 0.5 for each slice and slot of a peak, and 0.3 ms for a MB sent.
That makes 2.5 ms for the mix. Compressing and encrypting its 1.3 MB of text add 1.3 ms, at an estimated 1 GB/s. So the 20 cores of five nodes could answer **5,300 a second, at 3.8 ms each**. The least wait is two round trips and that work, on one core for a site and on four for a wide question.

## Before this speed work (4fd1e827), and with totals in files and by family (b4a3120e)

| | the limit | 4fd1e827, 750 a second | b4a3120e, 750 | b4a3120e, 1,260 |
|---|---|---|---|---|
| processor ms a question, with the storm's writes | 3.8 | 21.3 | 19.4 | 15.3 |
| requests that failed | 0 | 0 | 0 | 1,189, all wide |
| **waits in ms: the typical one; 90%; the slowest 1%** | | | | |
| one site or machine | 4.4 | 16; 38; 80 | 15; 37; 86 | 47; 128; 276 |
| a site's week | 5.2 | 22; 58; 126 | 21; 57; 128 | 61; 163; 353 |
| every site's week, on the hour | 9 | 103; 179; 315 | 102; 176; 315 | 425; 3,769; ∞ |
| the same at an offset | 9 | 110; 185; 290 | 108; 182; 328 | 435; 3,884; ∞ |
| by labels | 6 | 53; 173; 561 | 48; 141; 492 | 250; 2,435; ∞ |
| 90 days | 11 | 102; 259; 453 | 100; 221; 509 | 321; 857; 2,173 |
| a live reading, saved and visible | 9 | 23; 67; 130 | 26; 68; 160 | 93; 201; 322 |
| **a surviving node while one is dead** | | | | |
| cores in use, of 4 | | 3.1 to 3.5 | 2.7 to 3.3 | 3.1 to 3.7 |
| of that: adding up; text, compression and sending; all else, % | | 56; 19; 25 | | 54; 24; 22 |
| time in which some task waited for a core, % | | 41 to 49 | 39 to 40 | 57 to 58 |
| time in which all tasks waited for the disk, % | | 1 to 2 | 2 to 4 | 1 to 3 |
| sent, MB/s | | 108 to 137 | 111 to 142 | 149 to 205 |
| questions in its queue | | 0 | 0 | 37 to 71 |
| **when the slowest 1% of small questions came, %** | | | | |
| a node dead (13% of the time); returning (20%); frozen (20%); none (47%) | | 37; 11; 42; 10 | 7; 47; 34; 13 | 29; 37; 29; 5 |

| a phase, in seconds | half of the machines | 90%, and the last | why the last was last |
|---|---|---|---|
| loading 90 days, by four senders | 311.6 | 314.2 | No tail: they share the nodes |
| storing the totals of an archive that has none | 68 | 85 | Not traced. The last two had 1% more records than the first |
| the backlog | | | The sites pace it, at 20 times their rate |

**The nodes are busy, and do not wait.** The disk holds them up for under a twentieth of the time, and a question costs four to six times its limit. So each must be given less to do.

**The last ones are last because of a fault.** Nine in ten of the slowest small questions come while a node is dead, cold or frozen. The survivors then have no idle core, and the quota stops all of a node's threads in 11 to 66% of its periods.
With totals in files, the worst moment moved from the death to the return: survivors and the returning node take up to 4,900 major faults a second, and the latter reads 6 GB ahead.
A node whose host took 1.5 of its cores kept its share of the questions. Seven to nine in a hundred questions were also sent to a second replica.

Text, gzip and TLS are a quarter of the work here. Benchmarks on loopback have neither gzip nor TLS, and so never showed that.

**What failed.** Three askers of eight cores could not check 1,750 answers a second, and ran out of memory, so that run counts for nothing. 448d370c could not be run in turn, since the newer program had loaded the archive.

**The next question** is whether the later changes moved those figures. Quicker gzip, fewer system calls for TLS, and keeping within a quota show only on separate machines. So the same cluster runs once more, with six askers, on an archive that 448d370c has loaded.

## After the later changes (a385004c), and 448d370c

**These machines were slower, so the figures cannot be set beside those above.** The load took twice as long, though with the older program, and the hosts took up to 2.2 of a node's six cores throughout a run.
448d370c ran first, on 6,500 to 11,400 parts a node, which it had not merged. The newer program then had three minutes to merge and to store its totals, and ran on 3,500 to 6,400. That favours it. No answer was wrong, and no reading was lost.

| | the limit | 448d370c, 750 a second | a385004c, 750 | a385004c, 1,260 |
|---|---|---|---|---|
| cores in use by all nodes | 2.9 at 750 | 20.2 | 14.5 | 19.3 |
| wide questions that failed | 0 | 7,448 of 11,263 | 0 | 9,044 of 18,874 |
| **waits in ms: the typical one; 90%; the slowest 1%** | | | | |
| one site or machine | 4.4 | 28; 60; 119 | 37; 101; 227 | 58; 192; 1,892 |
| a site's week | 5.2 | 38; 90; 203 | 48; 134; 294 | 75; 252; 2,183 |
| every site's week, on the hour | 9 | ∞ | 232; 556; 1,214 | ∞ |
| the same at an offset | 9 | ∞ | 249; 545; 1,203 | ∞ |
| by labels | 6 | ∞ | 138; 529; 1,532 | 3,334; ∞ |
| 90 days | 11 | ∞ | 253; 742; 1,542 | 2,266; 7,923; ∞ |
| a live reading, saved and visible | 9 | 47; 89; 169 | 73; 175; 299 | 94; 197; 366 |
| **a surviving node while one is dead** | | | | |
| cores in use, of 4 | | 2.6 to 4.1 | 2.8 to 3.3 | 2.7 to 3.7 |
| cores that its host took | | 0.1 to 2.0 | 0 to 1.8 | 0.2 to 1.7 |
| time in which some task waited for a core, % | | 48 to 57 | 34 to 61 | 52 to 64 |
| time in which all tasks waited for the disk, % | | 1 to 4 | 1 to 4 | 1 to 3 |
| sent, MB/s | | 38 to 78 | 99 to 148 | 87 to 135 |
| major faults a second | | 0 to 6 | 0 to 9 | 0 to 2 |

Storing the totals took half of the nodes 79 s, and the last 133 s. That one had the most parts, 11,400.

**At 750 a second, the newer program answers every question where the older one fails two thirds of the wide ones. But small questions and live readings wait up to twice as long,** beside the wide work that the older one refuses.
The major faults are gone, and the return is no longer the worst moment: half of the slowest small questions now come beside the frozen node, and 30% beside the dead one. At 1,260, nearly all came from one asker in the first 15 s, which is not traced.

**What stands in the way** is still processor time: 19 ms a question on these machines, five times the limit. Whether quicker gzip and keeping within the quota gain on separate machines is not shown, since the machines changed too.
That needs both builds in turn on one cluster.

## Both programs in turn on one cluster

**The question** is the one that was left: what does this version gain over 448d370c with TLS, gzip and a network, when both run on the same machines and the same merged files? One host has neither the disk nor the cores for that.
The smallest cluster is six machines for the nodes, five that ask, and one for the sources.

448d370c loaded the archive and merged it for two minutes, down to 3,700 to 6,600 parts a node. The newer program stored its totals in a copy within 80 s, and ran on 3,300 to 4,000. The method is otherwise the one above, and the runs are in their order.
No answer was wrong. The hosts took up to 2.5 cores from single nodes.

| | de93f685, 750 a second | 448d370c, 750 | de93f685, 1,125 | 448d370c, 750 | de93f685, 750 |
|---|---|---|---|---|---|
| cores in use by all nodes | 14.1 | 19.7 | 18.1 | 19.6 | 14.5 |
| cores that the hosts took | 5.6 | 3.7 | 4.1 | 4.1 | 4.6 |
| requests that failed | 0 | 6,329 of 11,256 wide ones | 1, at four askers of five | 6,464 of 11,168 wide ones | 2,174, all at one asker |
| a small question, ms: the typical one; the slowest 1% | 28; 806 | 24; 130 | 32; 263 | 30; 152 | 32; ∞ |
| the same 1% without the slowest asker | 167 to 186 | | | | 123 to 234 |
| every site's week, on the hour | 179; 1,727 | ∞ | 467; 4,691 | ∞ | 184; ∞ |
| a live reading, saved and visible | 48; 283 | 47; 274 | 61; 287 | 48; 510 | 38; 210 |

**448d370c fails over half of its wide questions at 750 a second, with all cores full. The newer program uses seven tenths of those cores, and came near 1,125. It misses the 1,750 that is needed, and every goal for waits.**

In each of its three runs, one asker of five fared far worse than the others. One waited up to 3 s, one was killed while it checked its answers, and one timed out on a fifth of its requests, of all classes, while the other four had no failure.
That points to those machines or their tunnels. But we did not measure them, and 448d370c's runs had no such asker, perhaps because they carried half of the bytes. So it is not shown that the nodes are blameless.

In a profile of a survivor, adding up is 41% of the time, text and its way to the socket 17%, and the collector 3.5%. System calls, at 8%, are the largest single function.
A question takes 19 ms here with the storm's writes, which is still five times the limit.
