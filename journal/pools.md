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

## What the tests found

On real programs, a Prometheus with file discovery had 2,000 members at a time, at 15 s, and a twelfth were replaced in each interval. Buckets were complete after 1.0 to 1.4 intervals in one run, and 1.7 to 1.9 in another, on a crowded host.
In the second, with 6,150 machines in all, every bucket of a cut of three minutes was complete 16 s after the link's return, and every answer had held what Prometheus itself stored.
The command is `go test ./e2e/pools -run Prometheus -v -members 2000 -interval 15s -rounds 12`.

| wrong guess | how it showed |
|---|---|
| A member that the archive lacks long after it was listed has sent nothing | After a cut, the spool had only yet to declare it. In the first run above, half the buckets stayed incomplete |
| A stale marker proves a removal | A sender whose discovery fails drops targets too. The seeded world had a lower bound above the truth. A marker now counts only beside consecutive rosters |
| A powered-down node leaves no trace | Its `up` of 0 declared a tail from the relay's start |
| A list of names needs the pool only for members that have ended | [It does not](bugs/matcher-leaves-a-pool-out.md) |
| Rosters 1.5 intervals apart are consecutive | A member could then take a reading unseen. It is 10 s now |

## What a pool costs questions

A question that includes a pool takes the path for targets, which merges every cell on the asked node. These are milliseconds of the three nodes' processor time for an hour at steps of a minute, on 19,950 machines at 150 sites, of which ten have pools. Each ran twice.

| question | a metric without pools | with |
|---|---|---|
| all sites, by site | 7.7, 7.5 | 12.6, 13.4 |
| the same in PromQL | 9.9, 9.1 | 117 while cold, 10.4 |
| one site without a pool | 0.50, 0.58 | 0.53, 0.59 |

So wide questions cost 70% more. The mend would be for a replica to finish the groups that no target touches, as it does without targets. That is not built.

## Members are still late descriptions

A member that shows in a pool's tail is named as a late description, though the earlier bounds held. Its own tail and readings come on top of the pool's, so `missing` and the upper bound can grow, and an answer that changes so must name a correction.
To avoid that, the pool's tail must shrink by each known member at each instant. Those lie on several shards, so it would need a step after the merge, in every engine.

## One site at its quota

What an administrator had given one site used up the room of all write tokens. That no longer counts, and small sites have a reserve.
A refusal stopped every question that included its site. It is now a target without limits, like `unnamed@SITE`, wherever other sites are asked about too. A question about that site alone still gets the error, which names the mend.

## What new machines waited for

Each new machine has a spell, and ending it had the whole backlog swept again, under the spool's lock. That was 100 to 140 sweeps for 2,500 machines with 20 streams each.

| | seconds to drain, in four rounds on four crowded cores |
|---|---|
| 0db567d4 | 4.5 to 5.9 |
| before | 9.5 to 16 |
| one sweep for all, and fewer copies of sources | 4.6 to 9.1 |

A spool of a million sources still slows down under a memory limit of 2 GiB: a source is 1,464 bytes, and at 600,000 the collector took two thirds of the relay's time.

## Ended machines are not sealed

An ended machine still costs what a running one does. The catalog hands out pointers to machines and their streams everywhere, and each stream has its own start and end, so no two share memory.
Sealing needs a slice that opens on demand behind `Catalog.Terms`, `match` and the indexes, and the same for the store's timelines. Nothing of that is built.
