# Disks of unequal size

## The problem

Placement counted replicas, and never bytes. Six nodes in three zones, of which two had 48 MB of tmpfs and the others 400 MB, were given 45 days of 384 machines as fast
as one writer could send them. On day 24 the small disks were full, and 12 of 48 sites could not write, while the other disks were 89% empty. Nothing changed until an operator came.

## Options

| | replicas on a small disk; on its zone's large one | the 45 days |
|---|---|---|
| equal numbers (448d370c) | 36; 36 | refused on day 24 |
| numbers in proportion to the disks' sizes; a prototype, with the sizes given by hand | 8; 64, from the start | none refused |
| **equal numbers until a disk is half full** | 36; 36 at first, and 17; 55 in the end | none refused |

Proportion is five lines, but it pays in processor time for room that may never be needed: every replica costs its node writes, and a node with 64 replicas does 1.8 times the mean.
It would also move most of such a cluster's data at an upgrade. And a disk's size says nothing of the other files on it, so eviction would have been needed as well.
One rule for both was the smaller design. Its cost is that replicas move when they are large, rather than empty.

A disk's *room* is its replicas' bytes and its free bytes together, which no move changes. Its size is not used. Nodes that share one large disk, as in every test, then all look
nearly empty, however full of other files that disk is.

When other files filled both small disks to the last byte in the middle of the writing, no write was refused either: the shards that had one full replica moved at once, and their
deletion made room for those that had two.

## Not flapping

- Between a third and a half, a disk neither gives nor takes. With four days kept, the data swings by a quarter each day, which fits in that gap.
- A move for room must leave the taker five points emptier than the giver was. A move for numbers may not leave the taker fuller than the giver. So each move lowers the fuller of two disks, or evens out numbers among roomy ones.
- Thresholds cannot cope with another program that takes half of a disk every night. So a taker is judged by its least room of the last day. The node keeps that, not the leader, so an election does not forget it.

In a model with 120 draws of six disks, a daily swing of a quarter and such a nightly visitor, two draws made two moves on the third day, and none moved anything on the seven days after that.
A zone that does not fit at night does keep moving, since a disk that is over 95% full takes any room that there is.

## Not done

- **A full zone does not borrow from another.** Two copies in one zone could acknowledge a write between them, and lose it with that zone. A full replica only leaves its shard short.
- The seeded world draws no sizes. Its `fill-disk` now shows as a lack of room, so it moves replicas off full disks beside all other faults.

## Days left

The old warning went by the free bytes of the last day, so a node that had just taken replicas would have seemed about to fill, and one that had given some away never to.
The rate now comes from the shards that the node held at both times, scaled to all that it holds, plus the change of its room over a whole day.
