# Time that has really passed

## The problem

The horizon came from the time that a majority of the clocks had passed. Two nodes that were a year ahead for one second
deleted everything, and the horizon stayed in the future for good. `future` was judged by one node's clock, so a fast one
saved a pause of three years, and a slow one refused good readings with a verdict that producers act on. Clocks fail
together, because they share a time server, so a majority is no protection.

## Options

These were settled by argument.

| option | why not, or why |
|---|---|
| limit each step of the horizon to a day | A loop of steps gets there all the same, so the limit needs a clock that nobody can set. It does nothing for writes. |
| the leader commits the time to the inventory every minute | One time for all, but a revision a minute makes every query plan again, and writes would depend on a leader. |
| refuse to start after a gap, until somebody confirms | Safe, but a cluster must come back from a power cut by itself. |
| **each node runs a time on its uptime, and compares it in the syncs that it makes anyway** | No leader and no new message. The rule is pure (`inventory/steady`), so a test runs a month in milliseconds. |

## Two waits, not one

A gap across a stop of all nodes cannot be told from a wrong clock at boot. One wait cannot serve both users of the time:
writes should resume within a minute after weeks off, and a wrong time server may go unnoticed over a weekend. But waiting
costs expiry nothing, since the horizon still moves with the uptime and the disks do not grow. So writes wait for
1/50,000 of the jump, and expiry for up to a week. The wait for writes grows with the jump because the harm does: a
source is blocked for as long as the jump is large. The numbers are judgement, not measurement.

What remains: all nodes start with clocks a day ahead, and keep them for two seconds. A producer with the same wrong
clock can then block its source for a day, or until `lacuna machines reset`. Nothing is deleted.

## Details that the first draft had wrong

- *The steady time is the lesser of itself and the clocks.* Then a second of 1970 pulls it back, and the return is a
  jump of 57 years. Jumps in both directions must last.
- *With two clocks that disagree, keep the steady time if it lies between them.* After a restart that time is old, so
  it would pass for checked and refuse the present. The nearer clock counts, and `future` needs both to agree.
- *A step under five minutes needs no care.* The seeded test of whole nodes made one just before midnight, and a day went
  17 seconds early. Expiry now lags by every step.
- *Any jump of a majority puts the time in doubt.* The same test then counted refused declarations against availability.
  A true jump, after a suspension or a correction, moves every clock. So one clock that sides with the uptime settles it.
  If all have jumped we still reply 503, since a wrong `future` makes producers drop readings.
- *A restart begins afresh.* Restarts in turn would then launder a jump. A starting node takes a running peer's time.

## The way out

Replicas pass their horizons on in pulls, and only ever raised them. They now lower one that lies in the future, and delete
by the inventory's alone. The horizon returns to today and no further: a source's last anchor survives expiry, so its deleted
readings are a gap, but retired machines were dropped and would leave no hole.

Facts merge in any order, so one in the future cannot be taken back. A reset gives the machine a new id, and copies its past.

## A jump that was a stop

Three of six overloaded nodes logged that the clocks had jumped, and we suspected slow probes. Delays cannot do that: a probe's duration only
widens the range in which a peer's clock counts as ours, and a pause between reading the uptime and the clock would have to last five minutes
(`TestDelaysAreNoJump`). A start on old data does. After five minutes off, two of three idle nodes logged the same, and settled within 17 ms,
before they were ready; the third followed a peer. The overloaded nodes' own logs were not looked at. The warning now names a stop as the likely cause.
