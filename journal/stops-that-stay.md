# The stops that stay

Each [stop of the nodes](../docs/known-issues.md#stops) was gone through again, and none was removed. At dff199ea, all 14 scripts showed their stop, and then ended it by time or by
[the step that it names](guarding-the-nodes.md#the-stops-after-two-faults).

## Tried, and undone

| stop | trial, on three processes | result |
|---|---|---|
| [Rivals on slow disks](rivals-on-slow-disks.md) | A write may take 60 s, and not 10 | The script passed. The verdicts came after 12 s with syncs of 0.7 s, and after 40 s with 1.2 s, so the contest is no shorter. Every write to a hung shard would keep its memory six times as long |
| [Declarations after a crash of all on a slow disk](time-that-was-shown.md) | A slow disk does not lengthen the lease | The long lease, and so the stop's cause, is gone. But with syncs of 1.2 s on all nodes, 19 of 20 questions about the present took 2 s, where none had taken 0.1. That charges one fault to spare 33 s after two |

## Serving would be wrong

The model has the rule that would serve, and each run ended with an acknowledged fact that an answer, or two serving replicas, lack. Run one with `go -C protocolmodel run . -bits 27 -run NAME`.

| stop | case | states |
|---|---|---|
| A reboot beside a silent node, or of all nodes while one stays down | `without/15-copy-from-both` | 57,781 |
| A reboot in a move | `without/22-waiting-for-the-former` | 667,147 |
| A reboot beside a lost disk. An unreadable file is that for one day | `without/17-unproved-gives-none` | 2,222,339 |
| Three stops in turn | `limit/sponsor-after-resigning` | 1,305,654 |
| A fenced-out node beside a dead one | `without/26-reading-the-pardons` | 10,663,320 |

Two more have a pair of histories that look the same to every node: [a reboot beside a lost zone](bugs/restart-beside-lost-zone-never-leads.md), and
[clocks that were long ahead](bugs/clocks-long-ahead-block-source.md). [Disks without a free byte](bugs/full-at-upgrade-stays-full.md) cannot record a decision to delete.

## A fix may exist, and was not built

These were weighed by reading alone.

| stop | what would end it | why not |
|---|---|---|
| [A file for each sparse day](bugs/write-not-costed-by-days.md) | Files that cover many days | Expiry, repair, salvage and the record of lost days all rest on one day a file, and a mistake in any loses readings or counts them twice. A dense archive of the same days has as many files, and live writes and small questions went on in the worst case |
| A wait behind thousands that wake in vain | More than a 64th of the cores for such tries | 2,000 tries of 1 ms take 32 s of that share of four cores, and nothing tells beforehand which will succeed. Any other order passes the test by making another wait the last. They wake in a storm, when [no core is idle](guarding-the-nodes.md#at-full-size) |
| [A hung disk and an emptied cache](bugs/hung-disk-freezes-node.md) | No mappings | It would refuse questions after one fault, to spare a node whose disk is useless anyway |
| [A half-done declaration](bugs/half-done-declaration-stops-queries.md) | Announcements that questions can scan | It takes the loss of most voters. Two smaller builds have failed, and this one puts a second kind of source into every question |
| [A declaration that the voters lost](bugs/forked-inventory-stops-shards.md) | Deleting that node's readings of the lost machines | They were acknowledged, and may be the last copy. The manual's rescue keeps them |
| Unseen damage beside a lost disk | A proof that the serving peer had all that the damaged replica held | Without one it is `without/17-empty-gives-none`, which loses a fact. With one it is a new rule for starts, in the part that the model leaves out: damage to single days |
