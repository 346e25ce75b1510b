# Pools

## The problem

At a site whose machines come and go, none of 15 minutes was complete: each machine that leaves is a tail for ever. And while such a site is cut off, its bounds leave out the machines that start meanwhile.

## What stands for a pool's unknown members

| option | |
|---|---|
| Store the members as the series of one target | Nothing grows in the inventory. But samples lose their own times, one silent member makes a hole or a made-up sample, a late sample cannot join its scrape, and agents cannot be members. Not built |
| Give the pool as many seats as its size, and put each member in a seat | Exact bounds and no growth, but two machines share a source: `over`, rates and reports by machine are wrong. Not built |
| Rosters in the inventory | A change through Raft for each poll of each site, which renews every plan. A new format too. Not built |
| **A target that never has a scrape** | Chosen. Its profile has the members' limits, and the size as `max_series`. Rosters become its marks, so a missing roster is its tail |

Questions, replicas, backups, restores and the last release's nodes already know such a target. So a pool needs no format and no set of features.

## The order that keeps it honest

A mark says that no unknown machine ran. So the relay numbers it only when the archive lists every member of that time, from its first due reading on. It asks the archive and not its own spool, so the same rule serves members that have agents.
Until then the time stays in a list of spans, which is all that a cut link costs. A member that never shows keeps its time a tail of the pool, unless the relay can give it a narrower tail of its own.

## How a member goes

| option | |
|---|---|
| Pauses, for as long as it is off | A reading in a pause is a conflict, so it could not outrank the roster. And the machine would never leave the inventory |
| **An end** | Chosen. A later reading brings the machine back in a new term, which is a named correction already |

Pauses remain for a member that left and returned before the archive could be told, since no end can lie before saved facts.

The end lies at the first roster that lacks the member. A scrape may have been due between its last sample and that roster: with a poll of 5 s and an interval of 15 s, that is so for one member in six.
The stale marker of `up` settles that. Prometheus gives it the time of the first scrape that it did not take, and vmagent the time of the removal.
