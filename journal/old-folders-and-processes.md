# Noticing a process that was put back, and folders that are old

## Problem

A node in QEMU was put back on a snapshot with its memory, while both peers stayed sound. It acknowledged readings that no peer had, and a third of the answers
lacked half of the saved ones. Three folders that were restored from files, or from snapshots taken in turn, served the past after a reboot.

## A process

| option | result |
|---|---|
| Greetings count the heartbeats had | The first prototype. It misses a revert within two heartbeats |
| Greetings count the frames had | Rejected on paper. The reverted process writes into its dead connections for seconds, and overtakes the count. The test does so 100,000 times |
| Random numbers as stamps | The generator is in the snapshot too |
| The uptime in nanoseconds as a stamp, checked against the last 10 s of stamps | **Chosen.** No later run issues the same ones |
| Checking in greetings alone | A connection that was idle since the snapshot still works, and is never greeted again. So every group of frames has a mark, of 39 bytes and 8 for each connection |
| Ending the process | It needs a supervisor. `lacuna serve` starts the node again itself |

A mark is a message of a method that earlier programs drop, so nothing is negotiated, and two upgraded nodes protect each other at once. Raft's streams have no marks, only the greeting's check.
A change to the inventory is acknowledged only after calls, which have.

**A wrong guess.** I took the restart to be enough. One of the simulation's first 60 seeds showed otherwise. Before it noticed, the process had logged a batch under a name that it had used before.
The next start offered that batch again, a peer answered HAVE for the forgotten one, and a reading was shown that only one disk had. A batch's name now depends on its facts. 2,000 seeds then passed.

The simulation cannot copy an engine. It runs the same seed twice, stops one world, and later moves that world's node into the other.

## Folders

| option | result |
|---|---|
| A copy counts as a replica that has lost data | The prototype. One restored node beside two rebooted ones then stops, which the rules handle today. Moves and rehearsals stop too |
| A copy is a suspect, and two suspects of a shard refuse each other | **Chosen.** No rule of replication changes, and a node that learns late needs no restart |
| The inode as well as the time of birth | Some file systems renumber at each mount, and every power cut would then need the operator |
| A file that is written once | `rsync` leaves an unchanged file alone. The progress file is replaced whenever anything was saved |
| Peers' positions in the replicas' log | No further sync, but each note grows the log, which makes a new note |

The file costs at most two small synced writes a second while a node is written to, and a fiftieth of a slow disk's time. I did not measure what that does to writes.

[What stays](two-truths/snapshots-of-one-instant.md) [open](two-truths/memory-snapshot-beside-a-dead-peer.md).
