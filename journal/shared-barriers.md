# Sharing barriers

**Problem.** Counted on the first version, a question of the mix cost 14 frames between six nodes and 70 between 96,
three quarters of them barriers. Once the scan is cheap, that is much of a question's cost. A barrier must begin after
its question arrived, so it can be shared only by making questions wait for one another.

**Method.** `go test ./internal/replica/engine -run - -bench BarrierFrames -benchtime 1x` runs real engines with a new
cluster's placement, in simulated time, and counts the frames beyond an idle cluster's. Every six nodes get 1,000
questions a second. Four in five are about one shard and cost 2 frames, so 1.6 is the floor. The rest are about 72
shards, each read on its first seat. Requests and replies of the questions themselves are not counted, nothing takes
processor time, and nothing is written. **None of this was measured on separate machines.**

Figures are frames for each question, at 6 / 24 / 96 nodes.

## Step 1: the fewest peers

Each shard may ask either of two peers, so this is a vertex cover, and a greedy one is used.

| | by name, as before | fewest |
|---|---|---|
| no zones | 10.1 / 23.3 / 28.5 | 8.9 / 18.6 / 26.1 |
| three zones, named in turn | 6.5 / 24.1 / 28.9 | 5.3 / 24.1 / 28.9 |
| three zones, named zone by zone | 6.4 / 24.1 / 28.9 | 6.4 / 24.1 / 28.9 |

My guess was a fifth everywhere, and the first run, which was the last row, showed nothing. With three zones every shard has one
peer in each other zone, and "the first by name" often picks a whole zone already.

The old rule was to stay with the peer that passed the last barrier, which is how a dead peer cost only one tick. A
suggestion would override that at every round, so a peer that was asked first and lost is now passed over for 5 seconds.
How often a sound peer loses by chance under load was not measured; that costs frames, not time.

## Step 2: rounds

With zones named zone by zone, and step 1:

| when the next round is sent | round trip | frames | a wide question's barriers, median ms |
|---|---|---|---|
| at once | 0.2 ms | 6.4 / 24.1 / 28.9 | 0.2 |
| | 2 ms | 7.0 / 25.3 / 30.3 | 2 |
| | 10 ms | 7.9 / 26.2 / 30.1 | 10 to 14 |
| when the last has ended (36726bf) | 0.2 ms | 6.4 / 24.1 / 28.9 | 0.2 |
| | 2 ms | 6.7 / 19.8 / 28.2 | 2 to 4 |
| | 10 ms | 5.1 / 9.8 / 22.7 | 18 to 20 |
| at the next tick of 20 ms | 0.2 ms | 2.8 / 5.2 / 18.4 | 19 to 20 |

- **When the last has ended** needs no clock, and I expected it to win. Within a data centre two requests hardly ever meet
  during one round trip. It gains only where it doubles the wait, and one shard that is behind holds up the others.
- **Always at the tick** gains the most, but a client that asks one question after another would wait 20 ms for each.
- **At the tick while rounds are well filled** was not built. A few clients that each wait for their answer fill every
  round, and would be held to 50 questions a second each on idle cores.
- **Chosen: at the tick while the cores have a tick of light work waiting, and otherwise at once.** Frames matter only
  when the cores are short, and then none idles during the wait. Heavy work does not count, since a light part would pass it.

Both steps, with zones named in turn: 6.5 / 24.1 / 28.9 before, 5.3 / 24.1 / 28.9 on nodes that keep up, and
2.5 / 5.2 / 18.3 on nodes that are all busy all the time. That is the most it can give: it adds capacity at saturation,
and does nothing for a cluster that keeps up. At 96 nodes a round gains least, since each part has only one or two shards, and a
request for one shard does not wait.

## On real nodes

Six processes on three shared cores, with counters patched in, 8,000 machines, and 12 seconds of the mix, two runs
each. Both builds have step 1. The cores were overloaded in every run, so the counts show only that the rule takes effect.
Frames are all the replicas' frames, with those of loading, writes and statuses.

| questions a second | | requests for several shards | rounds | frames, thousands | small questions' p99, s |
|---|---|---|---|---|---|
| 100 | at once | 2,076; 1,968 | as many | 73; 73 | 3.6; 3.4 |
| | rounds | 1,923; 1,655 | 967; 1,056 | 68; 68 | 5.2; 5.1 |
| 300 | at once | 6,051; 4,106 | as many | 106; 98 | timed out; 9.7 |
| | rounds | 3,651; 5,023 | 1,572; 1,387 | 76; 76 | 6.0; 7.9 |

The waits point both ways, on cores that other programs used too. Whether capacity rises is still to be timed.

## Why it is safe

A round only delays the start of each shard's own barrier, and suggests a peer. The listing, the debts and the peer's
revision are as before, and all come after the last request joined. In the seeds with two shards about half the queries
read both, and nodes are busy half the time.

## Step 3: the transport

24 processes on loopback, in three zones, with 4,000 machines. The level mix ran at 200 questions a second for 8 s, twice, and
TCP's own counters gave the packets between nodes. They include the idle traffic of the benchmark's 13 s, about 39 a question. The cores were overloaded by other work.

| packets for each question | all | with data | bare acknowledgements |
|---|---|---|---|
| each node sends on the connection that it dialed | 132, 129 | 75, 72 | 57, 56 |
| both send live messages on one connection (6b65388) | 103, 96 | 73, 68 | 30, 29 |
| and replies stand in for heartbeats (394e951) | 103, 94 | 73, 67 | 30, 28 |

- **One connection** halves the bare acknowledgements. It is the one that the first name dialed, and not whichever asked: that would
  reorder a sender's messages at every turn. It is used only if it comes from the process that answers at the peer's address.
- **Replies as heartbeats showed nothing here.** With 24 nodes a peer's turn comes every 1.15 s, before replies could put it off, and at this
  rate few calls overlap. By arithmetic it can cut a resting node's 63 heartbeats a second to 20 at 96 nodes. That was not measured apart.
  Only a reply counts. A message that arrives shows nothing about the other direction.
- Neither step was timed apart on separate machines; the runs for that were lost to a mistake in a script. Both are in all of [those runs](growth.md).
