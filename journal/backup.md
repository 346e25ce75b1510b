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

## A restore into an archive that is in use

**The problem.** After a disaster the agents reach the new cluster before the restore does, and declare their machines
with later starts. The restore declared the backup's listing as it stood, got 409, and stopped before it had written one
reading. So did one limit that had been widened since. The backed-up range then read as complete and empty.

Each entry is now fitted to the archive's: the older start becomes `history`, and the wider limit counts. All other
fields go as the backup has them, so a new field of the listing needs no code here. A refused declaration is halved until
the machines at fault are found. Leaving such a machine out would again make its past complete and empty, so where
the two lives cannot overlap, the old one comes back under a name of its own. Where they may overlap, it could be
one machine counted twice or two machines mixed, and only a person can tell.

## Days that had expired

A machine that was retired and has expired is in no backup. Restored into a cluster that keeps more days, its days were
complete without it.

| option | why not, or why |
|---|---|
| Raise the new archive's horizon to the backup's | Deletes the archive's own older days, and an older backup could never be added. |
| Give every restored source a tail back to 1970, or declare a stand-in machine | Needs no change to the server, but the bounds come from the wrong machines' limits and need not hold the truth, and a stand-in matches no label. |
| **Record the spans that backups covered, and refuse the rest of the past** | Chosen. The union of spans does not depend on the order of restores, and nothing is deleted. |

A question that lists known machines by name is still answered, since no forgotten machine could match it. That is also how
a backup reads such an archive. The time after a backup is not refused, although machines may have been declared in it:
that would fail every question about the last week after each restore, and every restored source has a hole there anyway.

## Joining backups

A source that paused across the horizon, and then began a new epoch or was retired, has no reading or hole that names its
epoch there. The restore invents one at the horizon to carry the pause, and that conflicted with an older backup's real
marks. The first idea was to return the anchor from `/v1/readings` and invent nothing. But released backups lack it, and
would have had that pause turned into a tail. An epoch that took no reading and was closed is just as invisible, with no
expiry at all. So a refused mark is restated in the archive's own epochs instead, which serves old files and both orders.
`TestBackupsJoinInAnyOrder` restores three backups of 10,000 random histories twice in a random order: nothing is
refused, and each slot is as well known as in the best of the three, and never wrongly.

## Three ways in which a restore was complete and wrong

**A machine that was declared after the backup.** Its agent declared it again, but from that moment, as a write token must. The other machines'
spools then filled the outage, and its total was complete without this one.

| option | verdict |
|---|---|
| refuse questions about the time after the backup, until an administrator vouches | every "last week" fails after every restore and every copy |
| the restore waits for producers, and admits them | they often come back only afterwards, when the address is switched |
| any token may start a stream between the backup and the archive's own first machine | chosen. The restore is an administrator's act, and this archive was not there to answer for that time |

It relaxes the rule that only an administrator backdates, for that span alone. A backup that is merged into an older archive opens none. Until the
producer is heard, nothing anywhere in the archive knows of its machine, and no design can count it.

**A machine that clashes with its namesake** was left out. If their sites differ they are two machines, and both are restored. At one site they may be
one, so the backup's is declared without readings, as a hole.

**A backup without holds, under a stream that an agent has declared with one.** The declarations merged, since an omitted hold stays as it is, and the
first version's false pauses became trusted. Writing those pauses as tails would take new epochs, which conflict with the numbers that the agent goes
on with. So the backup's machine is restored under its alias, without a hold. If the namesake's start is older than the backup, an administrator's
token gave that past its hold, and an alias would count the machine twice. Such a source is left out if it has pauses, until `--trust-pauses`. An
upgraded agent no longer causes this: it declares what its old spool knew without a hold, and then begins a term.

## History that is declared during a backup

A backup lists the machines first and reads them later. On starved cores the checker's import moved a stream's `history`
back in between, and the restore refused the readings from before the listed start. A term's `since` can move back in
the same way. Ends never move, and terms that the listing lacks were already left out.

| option | verdict |
|---|---|
| list the machines last | the race turns round and gets worse: history declared after the read would be restored as a pause, complete and empty |
| list again after each read, and write the changes | needs machines among the readings in the file, and a restore that declares half way |
| read only from the listed start | holes come whole, and an imported epoch may run on past that start, so they are still refused |
| cut each source back to its listed life | chosen. All that is cut was saved after the backup began, and what is cut within the life becomes a tail |

`TestALifeThatChangesDuringABackup` makes each change between the listing and the first read, on 100 random histories.

## A source that ends during a backup

It was restored without its end, so a retired machine came back as an endless tail. Adding the ends at the close of the file is not enough. A
pause that runs up to the end needs a mark there, which the restore can only make if it knows the end first. And an end without the term that
follows it would turn a machine that ran on into a retired one, in a complete total. So a source whose read shows no endless tail is put off, the
machines are listed again, and it follows a frame that has all the terms of its machine.
