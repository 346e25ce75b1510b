# Backups go through the public API

## Problem

A backup of a running cluster must restore into a cluster of another size, with holes, epochs and marks intact.

## Options

- **Copy each shard's files.** The fastest, but shards and source ids belong to one cluster, so a restore
  would have to take the files apart anyway, and the backup would need access to the nodes. Not built.
- **Read `/v1/readings`, and restore through `/v1/write`.** It needs only a token, inherits failover, pacing and
  the read barrier, and a restore cannot bypass the conflict rules. Chosen.

## Marks are rebuilt, not copied

The archive returns holes, not marks. Whatever lies between two runs or holes is a pause, so a mark is needed
exactly where a pause meets a hole or the end of an epoch. A gap names its epoch and numbers. A tail at first
named only its times, and that is not enough: an epoch that has sent only marks would be folded into the one
before, and its producer's next reading refused. So tails gained `epoch` and `seq`.

The file keeps readings and holes, and the marks are worked out at the restore, because only then is the new
cluster's retention known. An epoch whose early readings have expired needs a mark at the horizon, or they would
be a gap that reaches into kept time.

`TestFactsRebuildTheSameHoles` checks 20,000 random histories, with and without a horizon and an end: the rebuilt
facts are valid, free of conflict, and give the same holes. The exception is a hole that reaches in from
expired time, whose beginning cannot be written any more.

## Measured

2,000 simulated machines, five metrics, a week: 216 million readings and 278,845 holes, on loopback on a
machine with a load average of 60 to 90 on 32 cores. Single runs.

| | |
|---|---|
| file | 128 MB, or 0.59 bytes a reading; one replica's disk held 140 MB |
| backup from 3 nodes | 1.9 to 3.6 s; 3.5 s with a node killed on the way |
| restore into 5 nodes, one killed on the way | 10.6 s |
| every reading, hole and declaration, compared between the two | identical |

The first backup took 730 MB of memory. Limiting Zstandard to one encoder for each of the 8 workers, with a
1 MiB window, brought that to 113 MB, with a file of the same size.
