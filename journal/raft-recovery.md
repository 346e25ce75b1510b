# A Raft voter on an old or empty disk

## The problem

One command line must be right for a restart, an empty disk and a disk from a snapshot, and the last looks
just like the first. Raft assumes that it cannot happen: a voter that forgot an entry helps to elect a leader
without it. With the screen on votes removed, `TestVoterWithAnOldDiskElectsNobodyWhoLacksItsEntries` shows
exactly that, and a committed change is lost.

## Options

| option | outcome |
|---|---|
| a new identity after a wipe | the usual answer, but it misses the old disk |
| a new identity at every start | needs a leader to admit it, and after a power cut on all nodes there is none |
| resume only if the own log is as good as the others' | two followers that merely lag behind the leader then both wait, with no quorum |
| **ask all other voters, and take the best answer as a floor** | one path for every start; it needs a screen on vote requests and one write to the library's term key |

So a node keeps its name, but has no vote until it is bound by all that it could have promised. This rests on
argument and on tests; it has not been model-checked.

The cost is that a restart must hear from every other voter. The leader therefore drops a voter that has been
silent for ten seconds, even down to two. That opened another hole: restart a dropped node, see it ready, stop
the next, and the group has no majority. So readiness waits, for three seconds at most, until the vote is back.

## What hashicorp/raft 1.7.2 needed

| finding | how it showed | remedy |
|---|---|---|
| Pipelined replication can deadlock: a failed append ends the reader of replies while the sender blocks | three of three test processes hung in `Shutdown` within their first two tests | `MaxRPCsInFlight: 1` |
| `Shutdown` waits for calls before it closes the transport | stopping beside a dead peer took seconds | close the transport first |
| A future that is queued at shutdown is never resolved | reading the source | wait on the future or the stop |
| It panics if the term cannot be saved, which a full disk would cause | reading the source | the store retries instead |
| An installed snapshot leaves the old log in place unless the store is monotonic | reading the source | declare it so |
| The pause between appends to a failing follower grows to ten seconds | reading the source | dialing waits for the node, so failures are few |

## A deposed leader's last entry

The library handles heartbeats beside its main loop, and one from a successor raises the term there. The loop then stamps one
more entry with a term that it never led (hashicorp/raft issue 695). An empty handler ends that, but heartbeats then queue
behind a follower's disk, and two followers that take over 400 ms to write would cost the leader its lease. We reasoned that
from the source and did not measure it. Our transport answers a heartbeat of the present term itself, which changes no state,
and sends every other through the main loop.
