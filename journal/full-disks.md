# Expiry on full disks

## The problem

Replicas hold the same data, so a cluster's disks fill together. Three nodes on 512 MB of tmpfs each were filled, restarted,
and given a retention of 30 days in place of 90. Nothing was freed in 100 s. Three things stood in the way:

1. The new retention and horizon are Raft entries, and bbolt needs fresh pages for each.
2. A shard writes a floor and a manifest before it deletes a day.
3. Only a serving replica expired days, and a replica cannot start without writing its log.

## Options

Only the last was built. The others fell on paper.

- **Delete first.** A crash would leave a manifest that names missing files, and lose the marks that keep the holes at the
  horizon right.
- **Refuse writes below some free space.** It needs no file, but another program can take the room. And a replica that
  refuses readings still pulls them at its next barrier, so the first disk to fill uses its margin up anyway.
- **Delete a ballast file when the disk is full.** The log retries ten times a second, and a flush wants up to 1 GiB, so they
  get the room and expiry does not.
- **Lend the ballast to one change at a time** (`vfs.Reserve`). While it is lent, the replicas' other writes are told that
  the disk is full, which it is. The ballast is written again before they may go on.

Raft frees nothing, so it may borrow only the upper half. A replica that is starting expires days only when it has met a
full disk: otherwise reindexing would slow each start, and compete with a copy.

The size is 1 MiB and a thousandth of the data, up to 64 MiB. One shard's floor and manifest must fit, and the index is
saved only after the deletion. A hundredth was the first choice, but that is a visible share of the bytes a reading.

The scenario above now recovers; it takes 45 s in all, most of it filling the disks.

## Also found

In the seeded whole-node test, a node exited at its start with a full disk. A move had made a shard's folder but could not
write its first manifest, and at a start that same failure was fatal. Such a shard is now left to the placement, which retries.

## What is left

- Declarations that go on while the disks are full can use up Raft's half. The horizon then cannot move until room is made.
- A node whose disk was already full when it was upgraded has no reserve.
- On a file system with snapshots, deleting frees nothing, for the reserve as for the days.
