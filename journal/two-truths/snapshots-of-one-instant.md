# Snapshots of one instant

| | history | true answer |
|---|---|---|
| wrong | At time T the devices of all nodes get a snapshot. More is saved. All are put back, and rebooted | has the later readings |
| plain | The power fails at T, and returns later | lacks them, since nobody saved them |

**The bytes.** Each disk is the same block for block, with every inode and time of birth. No memory has lasted, and the clocks show the same time. A node that refuses in one refuses after every power cut.

The same holds if only two replicas are put back, and the third has heard nothing of them since T. A node hears of a peer's progress, and saves that, within about a second, or 30 s on the slowest disks. Snapshots that lie closer together count as one instant.

**Copies of stopped nodes at another path or address** are a second pair. All nodes stop at T and are copied. In one history the originals go on, and are lost. In the other they never run again: that is a move, or the rehearsal of the manual.
The copies get the same bytes. At the old path and address the same is true, but there a restore is the likelier history, and `--trust-disk` states the other.

A file system that tells no time of birth, and a folder that last ran an earlier version, make a copy of files look like a snapshot.

**Tried.** A file's time of birth ends restores of files, and the peers' notes end snapshots taken in turn. Waiting for a producer's receipt after each power cut would stop archives that have no live producer.
Marking every answer after a reboot as partial would leave nothing complete.

**What ends it.** Something outside the disks. A producer's receipt stops the nodes if the inventory has changed since T, and agents and relays send again what their spools still have. Restore backups, not snapshots of several nodes.

**Shown by** `snapshots-of-one-instant-serve-the-past`.

**A second reader** agrees. Neither the length of the outage nor a clock tells the two apart, and nothing on a disk can. A live producer could tell more than it does: its receipt has only the inventory's revision,
and not how far a log had got. But its next reading leaves a gap for what was lost, and until it connects the bytes are the same. What stays wrong for good is a machine whose history was imported after T.
Five minutes of random kills, reboots, pauses, cuts, wipes and restored folders under load made no sound node a suspect, and none of 2,719 answers was wrong.
