# Stored totals

**The problem.** [Running totals](running-totals.md) were derived at each start and beside the questions, and lived in the heap. [At full size](totals-at-full-size.md) that took 0.8 GiB from the file cache,
the first questions after a restart cost 2.9 to 4.1 times the later ones, and the survivors of a dead node derived its shards at the worst moment. On six machines, deriving was a fifth of a returning node's processor time.

**The decision.** Every replica [keeps the records of finished days in files](../docs/internals/storage.md#stored-totals), and questions use them where they lie in the mapping. Each record has a proof of what it rests on.
Deriving them at a start was the other design, and is in main until eee6e4f2, which deletes it.

## Derived against stored

`bench full --machines 5000 --days 90 --nodes 3 --cores 0 --memory 2GiB --mix levels --steps costs`, which is a quarter of the full size in a quarter of the memory, on a disk. The three nodes and the benchmark shared four cores of a busy host.
448d370c loaded the archive. The programs took turns three times. The second column is the first with only this work, up to 916b2ff9 and the mend of [the hint](#what-failed). The third has all other work up to 2c0121f1 too, such as the records' families.

| | derived (2957702a) | stored | stored, with families |
|---|---|---|---|
| the first 500 questions without the file cache, processor ms each | 15.7; 11.5; 12.0 | 6.2; 5.6; 4.7 | 3.4; 3.6; 3.2 |
| over later ones; the must is 1.8 | 6.5; 4.1; 4.9 | **1.8; 1.5; 1.6** | **1.7; 1.4; 1.7** |
| their p99, ms | 176; 161; 158 | 63; 84; 55 | 31; 46; 25 |
| the first 500 with the file cache, ms | 9.1; 7.7; 9.5 | 3.7; 3.7; 4.8 | 3.1; 3.2; 3.4 |
| over later ones; the must is 1.1 | 2.4; 2.2; 2.0 | 1.4; 1.3; 1.3 | 1.3; 1.5; 1.4 |
| later ones, ms | 3.1; 3.2; 3.6 | 3.1; 3.4; 3.3 | 2.2; 2.4; 2.2 |
| bytes a reading | 0.562 | 0.597 | 0.663 |
| a first start, until all is stored, s | | 12; 11; 14 | 29; 32; 21 |

So storing makes a start cheap, and later questions no cheaper. The `over` mix has no use for totals, which take some of its cache. Its first questions without the cache took 10.7 and 9.3 ms, against 18.0 and 14.2, and its later ones 5.5 and 6.3 against 6.7 and 4.8.

On six machines with 40,000 machines' data (b4a3120e), the totals' heap fell from its cap of 690 MB to about 100, and a node's own memory from 2.4 to 1.9 GiB.

**Writes** do nothing new. While 3,000 machines' 30 days were loaded at 44 million readings a second, storing was 8% of the nodes' processor time, by a profile. A reading that is written live costs far more, and its record the same.

**Each step,** from single runs of the same rig. The first is the mechanism alone.

| the first questions over later ones | without the cache | with it |
|---|---|---|
| stored, and proved at a start for all shards | 3.8 | 2.2 |
| a home's files are read first and proved while its replicas catch up; reading ahead and the other shards' proofs go slowly once questions come; a cheaper hash for holes | 1.7 | 1.4 |

Some of that second step only moves work: to the time in which a starting node waits for its peers, and to the minutes after the first questions.

## The proof

A record rests on declarations, limits, holes that reach other days, and the readings. Any of them can change while the node is down, or be put back with its folder.

| option | why, or why not |
|---|---|
| Delete or mark records when something changes | Each path must remember to, durably and before the change: late readings, repair, moves, thinning, salvage, and every kind of declaration. A folder that is copied over another tells nobody |
| The parts' names, and the holes that cross midnight | Not enough. A reading of a later day can begin an epoch in this one, and so end a tail that crosses nothing |
| All holes of the day, and the declarations | Replicas already compare only holes. But after a loss or a folder that was put back, other values can come between the same holes |
| Those, and each source's count and sum | It would outlast merges and other slices' late data. But a day that is imported again an hour later can have the same sums. Not built |
| **Those, and the names, heads and contents of the day's parts** | Taken. A late reading then spoils its day for the whole shard and metric, which costs about what merging that day does |

The proof is made from the same snapshot as the record, so storing needs no lock, and a race can only make a record useless. A day with unflushed facts is not stored, since their values are in no part.
Once a record has been proved, its book's follower keeps it true, as it does a derived one. The first proof cost 10 ns a hole, or about 0.1 s a node in this rig.

**What it cannot see:** two histories of one cluster with the same holes, whose parts have the same serials and sizes, and in which each source has the same sum and extremes in the day.

## Checksums of mapped bytes

| option | result |
|---|---|
| Copy and verify what each question reads, as for parts | 140 MB of garbage for a peak of 90 days. Not built |
| Verify in place at each use | 1.26 s of a survivor's 35 in a storm at 350 questions a second, or 16% of all that the totals took |
| **Verify once in 20 s, and ask at each question whether the file has been written to** | 0.23 s, and 0.28 for asking. To have the first, leave out the line that sets `trustedUntil` |

What is given up: a page that the system evicts within 20 s of its check is read from the disk again unverified. That needs a disk that returns wrong bytes without an error, and a cache that drops a page in use.

## What failed

- **`MADV_RANDOM` on the mapping.** It was meant to stop reading around a fault. But Linux then ignores which of its pages have been used, and so evicted the totals before anything else. Survivors took 2,000 to 4,900 major faults a second at full size, on blocks that had just been checked.
  Without the hint, the time in such faults fell from about 1.6 s in a storm of 75 s to 0.01 s in one of 30.
- **Merges spoiled the proofs.** I thought that they come only with late data, which spoils a day anyway. But they come minutes later, and after a restart, so nodes derived 13,000 days and wrote 50 MB/s in a storm. A merged part now inherits the digests of its inputs.
- **Unfit sources.** Each start forgot which sources suit no record, so an archive with unrounded floats would have written all its files again at each pass. The files now say which those are.
- Bringing a block took two `mincore` calls and one to populate it, which was twice the checksum. A node now asks once in ten seconds whether the whole file is cached.
- A record for each part of a slice is deleted. A book has one entry a day.

## How it is checked

`TestRunningTotalsFollowEveryChange` stores and restarts at random, and `internal/query/storedtotals_test.go` changes one thing at a time while no book listens. The seeded world stores totals on all nodes, tears them in power cuts, flips their bits at starts, and audits each use.
Eighteen safeguards were left out in turn.

| left out | caught by the tests | by the seeded world, in seven lists |
|---|---|---|
| the whole proof; the holes; the limits; retractions; a block's checksum | yes, by a wrong figure | yes, by the audit |
| a source's end | the same | no |
| a hole's end and count; a source's start; the parts; their heads; unflushed facts; a catalogue's checksum; asking whether the file has changed; the check before a patch | the same | not tried |
| the reach of a hold over midnight | yes, by the number of days that were derived | no |
| blind sources; the check before a record is copied | yes, by the number of days that were derived. Each has a second guard against a wrong figure, in the question and in the copying | not tried |
| the hold; the interval; the admitted time | yes, with the files of a history that differs in just that | not tried |

`TestStoredTotalsKeepTheirMeaning` reads sample files, so a change to the bytes cannot forget to raise their version.

## What is left

- **The first questions with the file cache miss their must of 1.1.** They cost about 1 ms more than later ones, and the must allows 0.2. In a profile the rest is spread thin: a sixth is deriving records, a sixth is first touches of mapped parts, and a sixth is fresh heap. The ratio also rises as later questions get cheaper.
- A 90-day question at an offset needs one hour of each record, and checks all their slots. Blocks by the hour would read a twentieth of that. Whole days and whole hours already read only the hours and counts.
- A returning node spends 1.3 s of processor time in this rig on opening its shards, two thirds of it on their timelines, and is ready after 1.2 to 1.5 s.
- The scrub begins a minute after each start, and takes 2.5% of a core.
- Sealed days have no records, so questions about them read the parts.
