# The spool, and proving a numbering

The agent and the relay keep a counter for each source and a queue of readings. The two must change
together: a counter ahead of the queue invents a gap, and one behind it reuses a number.

Two parts of this were overturned later: the storage ([the spool's log](spool-log.md)), and calling every absence a
pause ([true pauses](true-pauses.md)).

## Storage

The spool was one bbolt file, which gives a transaction over both, a lock, and reuse of freed space.
Records carry a checksum, since bbolt has none for data. The worry was that rewriting the counters'
pages for each request would be too slow for a relay, and would call for a log with checkpoints. A site
of 5,000 machines with five metrics sends 833 samples a second. The relay took 222,000 a second in
requests of 500, so that log was never built.

## A spool that was rolled back

An old spool says "n readings so far". If it just goes on, its first readings conflict with saved ones,
but a later one soon has a number just above the archive's last, and fits. What was lost in between
then looks like a pause.

| option | verdict |
|---|---|
| a new epoch at every start | always honest, but every reboot leaves an answer incomplete for ever |
| ask the archive for the last number | needs a token that may read, and races with writes in flight |
| send the mark "exactly n until now", and hold newer readings until it is saved | chosen: the archive's own conflict rule decides |

The mark is sent after any skipped slot, not just at a start, because a virtual machine may resume from
a snapshot of its memory. Readings go on being spooled meanwhile. If the mark is refused, they are
renumbered into a new epoch as they are sent.

The archive cannot contradict what it never saw. If nothing since the snapshot reached it, the mark is
saved and the loss passes for a pause. For a spool restored as files, the change time of a stamp file
closes that hole, since no copy preserves it. For a rollback of the whole disk, nothing on the machine
or in the archive differs from a machine that was off, and only the first option would help.

The relay needs no proof. It continues an epoch only within 1.5 intervals of the last sample, so any
sample that an old spool has forgotten makes a silence.

## Refused runs

A run is refused whole, for one bad reading too. At first its readings were sent again, each in an
epoch of its own. The test that rolls back the spool and the clock together then lost readings in three
of four runs under the race detector: the live lane had already saved a later reading of the old epoch,
and no epoch can begin inside another. They now get a last try alone, under their own numbers.

## A full spool

It drops the oldest readings. Their numbers are spent, so the next saved reading makes them a gap.
Refusing new ones would keep stale data and lose the present, and readings that the archive never takes
would block the spool for good.

## Readings from before the declaration

They were dropped after a week, and only the machine's own log told of them. Now they wait until the archive's horizon
passes them. The operator had to be told, by a write token, of readings that the archive refuses.

| option | verdict |
|---|---|
| a label on the machine | fixed at the declaration, so it can neither be cleared nor cover a later stream |
| a notice in the nodes' memory | lost at a restart, known to one node, and gone when the machine is switched off |
| `waiting` on the stream, in the inventory | chosen: `history` clears it, and `machines admit` just copies one to the other |

A write token may not read `/v1/cluster`, so `/v1/time` was added for the horizon. Batches whose entries are all held are
parked, or 90 days of them would be read again every few seconds.

## Forgetting sources

A spool declared every source that it had ever seen, at every start, which brought retired machines back. Now only a
source with something to send is declared. Forgetting an idle source is always safe, since it comes back in a new epoch; the
price is one tail. So it is done only where that costs nothing, behind the horizon, or where it must be, at the limit.
