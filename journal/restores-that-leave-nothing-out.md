# Restores that leave nothing out

[Prunes delete only on proof](deleting-on-proof.md). This entry is about the other direction: all that a backup has, and all that its archive doubted, must come back.

| what was left out | now |
|---|---|
| [readings under another epoch](bugs/new-spool-writes-between-two-restores.md) | fill tails, or are set aside |
| [refusals and waits](bugs/restore-drops-quota-doubt.md) | are in the header |
| [that a spool knows the labels better](bugs/early-vouch-lacks-labels.md) | is a field of the machine |
| [a take-back of limits](bugs/limit-stays-wide-after-older-backup.md), [a new name](bugs/older-backup-swaps-two-names.md) | are repeated, unless a producer has connected |
| [where a source died](bugs/retire-at-last-erases-time-expired-by-name.md) | is one more mark |

The fourth row had been given up, since a restore could not tell whether a producer had come in between. The third row's field tells just that.

## Wrong guesses

- Setting a reading aside first ended with status 0 in all cases. An old test objected: in a merge of two archives, the slot's other reading may be another machine's.
- An agent seemed to repeat its feeder in each new archive, which would have ended the doubt for free. It adopts the listed one instead.
- A relay's dead machines are never declared again, so they stayed unheard. The review of remembered listings now takes them up.
- One new test passed without its fix, since its helper always gave `--merge`. Taking each fix out again found that.

## Not mended

`--drop-readings` still splits a machine if its agent has written past the false readings. The refit is refused, and rightly: readings are stored by term, so ending the term at the
reset would hide the agent's. Reading them out and writing them again would lose them at a kill in between.

There is a way that we have not built. The archive's term could keep its id and begin at the producer's first reading, and the backup's terms get new ids. That would end nearly all splits.
But it hides the term's earlier readings, so it needs proof that the backup has them all, under the refit's hold on writes.

## The old scripts

The 34 earlier scripts that back up or restore had not been run since this work began. Sixteen held as they are. The other 18 lack a step that the manual has gained since:
`--merge`, a word on a clash, or a vouch. They hold with those steps.

## Ten minutes on two cores

Go gives each package ten minutes, and three had run past that. Half of their time was the kernel's. A node makes a folder and a synced manifest for each of 48 shards,
and the backup tests start hundreds of clusters. On six of those tests:

| | wall, s | user, s | system, s |
|---|---|---|---|
| on ext4 | 28.2 | 14.0 | 12.4 |
| in `/dev/shm` | 13.7 | 7.2 | 2.5 |
| and `GOGC=400` | 13.8 | 6.9 | 2.9 |

So tests keep their files in memory. No test can see whether a sync has reached a disk, and those that cut the power simulate their disks. The seeded world does, so it gained little, and its lists are split over two packages.
The benchmarks' tests and the long backlog left `e2e`, and the releases' samples wait side by side.

Seconds on two cores of a shared host with 32. Before, each package had both cores to itself, and the host's load was about 55. After, two packages ran at once, as under `go test ./...`, and the load was 100 to 150.

| package | before | after |
|---|---|---|
| `e2e` | 703 | 468, and 168 and 67 for `bench` and `backlog` |
| `e2e/manual` | 320 | 286 |
| `internal/feed/backup` | 396 | 578 |
| `internal/feed/agent` | 322 | 462 |
| `internal/feed/relay` | 284 | 266 |
| `internal/lab/chaos` | 403 | 448, and 320 for `secondhalf` |

Every other package took under 280 s before. The loads differ too much for a ratio, so here is processor time: the backup tests went from 487 s to 289, the agent's from 332 to 232, and the manual's from 390 to 296.
The backup tests have the least margin. Their profile is flat, so the next step would be fewer clusters.
