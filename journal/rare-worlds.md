# What thousands of seeded worlds found

## Problem

Two seeds of the whole system had each failed once, and one looked like a lost reading. We put the rate at one run in a thousand.
About 3,700 runs of seeds, and 600 replays of single lists, showed that it was nearer one fresh seed in 200. Most failures needed a lost
cluster and something else at the same moment.

## The two that were known

**A reading that never came back (seed 237).** Nothing was lost. All nodes went back to old disks that lacked one write, but no revision
that the relay knew, so it had no sign. Its routine audit comes after up to 180 steps. A relay's step is its hold of 15 s, so that is 45 minutes, and the world waits 30.

| try | result |
|---|---|
| about 40 plain replays | no failure |
| 389 replays with audits twenty times as frequent, to catch a race between an audit and the return to old disks | no failure. The guess was wrong, and the speed-up hid the cause |
| 46 replays at the real pace, with an audit forced just before the return | 14 failures. None of the seven logs that we read had a later audit |

| option | verdict |
|---|---|
| wait longer in the world | an hour's hole after such an accident is the system's fault |
| audit more often | every agent would pay all the time |
| audit whenever a receipt has another break | nodes differ by moments, so each failover would cause a whole audit |
| audit when a receipt's break is later than the last write | chosen. A power cut of all nodes now costs each producer one audit of two days, spread over ten steps. That cost is not measured at full size |

**A restore that split a machine (seed 204).** It failed about one replay in five. A stream could hand a metric to a target at a seam, but not the reverse.
A table of all the ways in which two sides can carry a metric then found a second cause. Once both were mended, the same list went on to a real loss.

## Faults of the system

| seed | harm | cause | mend |
|---|---|---|---|
| 204 | **loss** | A write refuses a run whole. So one conflicting reading kept a restore from saving up to 65,535 others | It halves refused runs |
| 3108 | **loss** | A term began just as an agent backdated a stream into the one before. The stream ended at the seam, and the agent dropped its readings for good | The declaration says which version it has seen, and the stream carries over |
| 1860 | **wrong and complete** | A stand-in has no seam, so its last reading was held while the machine counted again. A restored term under an alias gave 16 for 8 | Those last slots are retracted. Retracting the machine's instead would leave a false lower bound |
| 1588, 1882 | **wrong and complete** | A spool was lost with its archive in the middle of a scrape. The next passed for the site's first, and stored the rest as the sum | See below |
| 1778 | wrong bounds | A target's series and its uncounted tail were reduced apart, so a peak over both passed for exact | They reduce as terms of one source |
| 204 | split | Term 1 began at the archive's start unless some stream had a history, so a machine that shared no stream with its backup could not follow it | Any earlier stream counts |
| 1106 | split | A reset in the backup emptied a term that was declared after it | A namesake with readings repeats no reset |
| 1574 | split | The seam fell inside a slot of a stream that a target took over | The seam moves back to that slot's beginning |
| 1250 | spare name | Terms that were lost with two archives counted as undone by a rival | Another archive ends the contest |
| 3980 | delay | Kept scrapes were refused for a lost quota, silently, and retried ever more seldom | It is logged, and a new quota calls for an audit |
| 2848, 3421 | the world hung | Parts of a request waited on a mutex for its slot, which stops virtual time | A channel |

For the first spool, we first doubted its first scrape whenever any series began in the second. That cost true sums in three stories and seven random cases.
We then did so only if a whole target began, with its `up`. That missed a lost spool which had taken parts of several scrapes, and was replaced; see below.

## Faults of the world

| seed | what it demanded wrongly |
|---|---|
| 1250 | no split after `--drop-readings` beside a running agent, which the manual documents. The operator now starts over |
| 1780 | that `total_max` be listed as broken beside a broken `min`, which voids it anyway |
| 1860 | that a machine and its lost term's stand-in reduce as one, and have no hole |
| 3711 | that a retraction which was lost and made again keep its id |
| 3739 | that a spare name in a backup end by itself. The operator now retires it, as `lacuna status` asks |

Three more faults came from changes that were minutes old, and showed in over a hundred runs between them: a division by zero in percentiles, retractions from before an upgrade that
answers did not name, and a check of waits that took a stored unknown sample for a hole that may fill.

## A second search

It ran seeds 5000 to 6319, seeds 1 to 320 on a second schedule, and 1 to 120 on a third. Nine fresh seeds failed, and no old one.
With seed 4071 from before, and one find of a new test, these were mended:

| seed | harm | cause | mend |
|---|---|---|---|
| 4071 | **every other reading left out, with no hole** | An agent took a spare name between asking for a period and the seam. The new name had the old period, and the flag passed for applied | A stream that is declared anew has applied only its own period. That divides the period of each reading that is handed over |
| 6070 | **scrapes set aside for good, with no hole** | `--one-machine` came before a new spool had declared a target. The backup's target ended at the seam, and the relay took that for an administrator's word | The restore carries such streams over. One that is really gone is now a tail until it is retired |
| none | lower bound of 2 for one machine | Its last reading was held into a term under another name. We had cut only the hold at that term's other end | Those slots are retracted too, which costs up to one hold of complete time |
| 5275 | every `machines admit` failed | A restore's seam cut a slot of the backup's longer period, whose rest was listed as waiting | The seam moves back to that slot's beginning |
| 5517, 6063 | a wait ran out, though its answer was complete | The range began at a seam, and the earlier term had a hole just before it. The watch waited for that hole, though the later term cuts its hold. No signal was lost | A level's watch skips sources whose last hold has ended before its range |

### A spool that is lost with its archive

A first install with a backlog, in which a target begins late, sends the same bytes as a sender whose other parts went to a lost spool.

| option | verdict |
|---|---|
| the restore retracts the new spool's first sums | not built. It does nothing where no backup comes, and the archive does not know when a spool was made |
| every spool is a later one, with 30 s for the sender's clock | tried. Each first install with `--whole-after` would begin with a hole |
| a first spool doubts just the scrapes that are older than itself | chosen. A relay that starts before its sender loses nothing, and a backlog may need `--whole-before` |

That leaves a sender whose clock is ahead by more than it took to replace the spool.

### `over`, and a term under another name

| option | verdict |
|---|---|
| reduce both names as one source | they may be on different shards, so replicas would have to send single sources' buckets |
| leave the stand-in out | its time is a hole under the machine's name only where it has readings, so bounds could miss |
| refuse a question whose bucket has both names in one group | chosen. The message names four ways out. Reductions to which it makes no difference pass, and so does PromQL, to which two names are two series |

## What is left

No reading is lost in these, as far as we read their logs. The lists of 6162, 6118 and 6002 are in `internal/lab/chaos/testdata/open`.
That of 5828 fails on only some schedules, and the others were not shrunk.

| seed | whose fault | what happens |
|---|---|---|
| 6162 | the system's | A rolled-back relay saved a reading under another epoch than the backup has it. The restore reports a conflict each time |
| 6118 | the world's, by our reading | A value beyond its limits lies in the tail after a seam, which the world excuses only once it heals |
| 5828 | the world's | Its operator does not add `--one-machine` for a relay that kept its spool |
| 6002 | the world's | It allows a split before a first reading, but not a later restore of that split |
| 6097 | the world's | Its operator stops watching for `--trust-disk` before the last receipt has come |

Of `TestSeeds` 100 to 119, only 104 failed, in two of three replays. The world's read errors lasted over ten seconds, since its operator's call hung.
A node then set the files aside as unreadable, which the world allows only after damage. That is not mended.
