# A night's backup is the difference of its holes

## Problem

Every backup was a full copy. Five years of just 80 machines took 73 to 157 s and 5 to 6.5 GB of the command's memory, since a frame holds a source's
whole history. The whole federation would take hours each night, for a day's news. And a disaster meant new tokens for every site.

Copying "yesterday" is not enough. A reading may arrive years late, and a reset hides facts that an earlier backup has.

## Finding what has changed

Only the last of these was built. The figures for the others are reasoned.

| option | a night's bytes | why not |
|---|---|---|
| copy new day files | every merge's output | Replicas cut the same facts differently, and files fit only a cluster of the same shards |
| an object for each slice and day, with a fingerprint of its counts and holes, as [planned](format-3.md#years-and-backups) | 1.1 to 2 days, since the unfinished day is written twice | One machine's backlog rewrites the days of 255 others. Counts open every day file, so time grows with the years. And a hole over several days is stored in several states, which a restore would have to reconcile |
| have nodes record which days were written | the same | New state that must survive repair, moves and wiped disks |
| **compare tonight's holes with last night's** | the new readings, and an index | chosen |

The plan had overlooked what repair already rests on: readings arrive only in holes. Time that was a hole last night and is none tonight holds exactly the new
readings. So no count is needed, and no reading is stored twice. The holes are read first, in one state for each source. Time outside them cannot change, so its readings may be
fetched later, from any replica and in any order.

Listing all holes would be 200 million for five years. So a node gives one digest for those before last night's month, and lists the rest. The backup has the same sum from
its own index, less the holes that have expired since. Where the two differ it asks 1, 5 and 21 months further back, and then for all. The digest alone misses a long
hole that is filled from its beginning, so that beginning is compared too.

A mistake in one night would be inherited by all later ones. Three things guard against that:

- The holes say how many readings are new, and the backup counts what it got. That is not possible for a source whose first copy begins in expired time, or for a day that is copied anew.
- Sources are stored by id, with the series of the archive's receipts. After `--trust-disk` the same holes may stand for other values, so everything is copied again.
- Each night lists the objects of four months, the last two and two in turn, and copies again the days that lack one. Listing all would be 2.8 million objects for the
  federation's five years. So a lost object can stay unnoticed for 28 nights there, and a flipped bit until `verify`.

Corrections need nothing, since they are in the listing. A file lists the machines first, and so needs frames of ends and the clipping of sources. A night can list them last, and needs neither. If a
reset or an expiry makes some facts misfit that listing, it makes another pass, which is as cheap as a night without news.

## Restoring with the same rules

The restore's rules take a source's whole history. Putting that together from 1,825 days would need gigabytes for each group, and would write to every day file at once. So a
night is restored month by month, in pieces that a file could have held: each ends in a tail after its last reading, and the next begins with that reading. `facts.add` did not change.
20,000 random histories give the same facts whole and in pieces.

As a trial, the package's older tests were run with each backup also written as a night, and restored from that: 333 restores. All passed but four, which cannot apply. Two
strip the header to format 1, and two change the archive during the file's backup, which the night followed.

## Pruning without locks

Names by content were the first idea. But then a prune can delete an object just as a backup decides to share it, and that takes a lock, with a timeout for killed holders.
Here every object has the name of the backup that wrote it, and a backup shares only what its base has. It first writes a claim, which is a copy of the base's root, and then
checks that the root is still there. A prune keeps what claims need. A dead backup's claim is removed, and one that was only slow finds that out after writing its root, and withdraws it.

The tests kill a backup and a prune before each of their calls to the store, and run a whole backup and prune before each. That found one mistake: a backup whose finished night had
already been pruned reported that it had been taken for dead.

A new, empty cluster at a lost one's address would be backed up by the same timer, and prunes would then remove every useful night. So a place refuses an archive into which none of its nights was
restored, and keeps a lost archive's last night until one follows the vouch.

## The library

minio-go adds 13 s of processor time to a first build. Amazon's SDK and gocloud.dev were not tried. The endpoint and the keys must be given, so the program contacts no host by itself.
The library ends a cancelled listing without an error, so the store checks for that itself.

## Measured

Three nodes and the command shared eight cores of a host with a load average of 60 to 80 on 32. The nodes' folders were in memory, and the backups on a disk. `lacuna sim load` gave five metrics
every 30 s up to two days ago, and then a day before each night. Each figure is one run, but for the two ordinary nights.

| | 80 machines, 182 days | 80 machines, 1,825 days | 800 machines, 182 days |
|---|---|---|---|
| readings; holes | 206 million; 257,000 | 2,078 million; 2.6 million | 2,051 million; 2.6 million |
| a single file | 115 MB in 8.4 s | 1,156 MB in 157 s | 1,079 MB in 38 s |
| the first night | 117 MB in 4.4 s | 1,182 MB in 71 s | 1,092 MB in 55 s |
| the command's memory for those two, MB | 470; 141 | 5,089; 436 | 571; 301 |
| a day's readings, at the file's rate | 638 kB | 635 kB | 5,970 kB |
| **an ordinary night** | 788, 783 kB | 804, 797 kB | 7,345, 7,310 kB |
| its time, s | 0.21, 0.18 | 0.22, 0.36 | 1.14, 1.00 |
| its processor time in the command and the nodes, s | 0.61, 0.62 | 0.62, 0.75 | 2.80, 2.85 |
| a night without news | 395 bytes in 0.16 s | 397 bytes in 0.25 s | 760 bytes in 0.64 s |
| a night after every gap of the tenth oldest day was filled | 157 kB in 0.6 s | 187 kB in 1.4 s | 1,469 kB in 2.4 s |
| verifying five nights, from the file cache | 0.2 s | 0.8 s | 1.0 s |
| **a restore**, with its verifying | 9.9 s | 91 s | 110 s |
| its memory, MB | 297 | 337 | 911 |
| a prune | 0.1 s | 0.4 s | 0.3 s |

A night is 1.22 to 1.27 times the day's data, whatever is kept. The rest is mostly indexes: each night writes every changed group and its current month again, which is about 350 bytes
a source at these rates of gaps. So for sources with a few dozen readings a day, a night is several times their data. Series were tested, but not measured.

An earlier run of the five years, before old holes moved to disk, gave 73 s for the file, 44 s for the first night, 0.32 s for each ordinary one and 79 s for the restore. The host was too busy to say how much of that
difference is the code's. After each restore, `lacuna sim verify` found two questions over all the time in agreement with the truth.

## Not built

A first night that is interrupted begins again. A new cluster's first night is a full copy, since its sources have other ids.
