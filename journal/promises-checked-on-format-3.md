# The promises, checked on format 3 and slots

## The recorded check

A program that shares no code with Lacuna records every request and reply while nodes fail under load, and checks the record against
[the promises](promises-checked.md). Eight such runs have three to six nodes, with kills, reboots, cut links, lost and old disks, flipped bits, moves, backups
and upgrades from 4ed53717. Five more have real agents.

A node flushes only when it stops, and every few minutes. So seven of the eight used a build whose one change is a checkpoint every 3 s. Each of the eight left 224 to 405 parts of format 3.

| after | answers checked | readings acknowledged | result |
|---|---|---|---|
| "Put gaps into curves as steps…" | 81,951 | 1,550,869 | 12 of 13 held. One answer was wrong |
| "Record what the snapshot's prefetch gains" | 87,746 | 1,491,502 | 12 of 13 held. No answer was wrong; the recorder blamed a node falsely |
| "Keep a label that is set by hand…" | 22,483 | 371,640 | two runs only, after the mends below: five nodes, and the upgrade with the corrected recorder. Both held |

**The wrong answer** counted one machine as 1 to 2 in a complete cell, and had 111 too many missing. The source had no hold, and had begun a new epoch without missing a slot.
Decoded rows then give one chain across both epochs, which the search for pauses dropped with the first. It needs several such sources in one shard, so a replay of the one machine showed nothing.
The test of levels began epochs only after lost slots. It now has such restarts, and fails without "Take no stored readings for a pause…".

**The false blame.** The recorder removed the only node that ran 4ed53717, so the upgrade ended. It then started another node on that program, which rightly refused the folder.
It now takes no node back after such a removal.

## Admission, as a user

Three nodes of two cores, with 8,000 machines for a week. The floods came from 4ed53717's Go client, at two to three times the capacity in wide questions. These are single runs.

| tried | result |
|---|---|
| 60, 100 and 200 panels of 80 ms at once, on a calm cluster | all, all, and **28** were answered. Up to 256 that come within 250 ms now count as a burst, and all 200 are answered |
| small questions beside a flood, also through the flooding clients | none of 2,702 failed; p99 under 40 ms |
| agents of both versions, one that starts in the flood, and the earlier relay | no reading lacked |
| wide questions by POST | 3 of 12 were answered, and the others got 429 after a second |
| a large stream of readings, from the flood's own asker | 429, four times of four |
| a backup, from the flood's own asker | **it stood still until the flood ended**, since a refused question went last for ever. That now lasts 15 s. It then moves, but made only 2 of 42 MB in a minute |
| a busy loop on each node's core, and one wide question in hand | small questions were unharmed. **Backlog fell from 2.3 to 1.2 million readings a second.** With 4ed53717 it stays at 2.0 |

## The cluster

| tried | result |
|---|---|
| five nodes and twelve busy loops on one core, all frozen for 0.6 s in every 3 | 9 leaders in 35 s, against 7 with 4ed53717. All 551 declarations were saved, the slowest in 1.5 s |
| each of three nodes wiped in turn, with 56 million readings of today and yesterday, beside a live feed | the same stored readings, and all cells true |

We only read the beat, the log's padding, the checkpoints' new rule, the sender's own frames, the agent's return and the shorter clock leases, and found no fault. No real clock was set back.

## The replaced tests

Those of the listener, the client's probes, the spool's lanes, the routes and full replicas are as strict for the new rules. The gate's tests cover those of the earlier admission. The tests of shares are weaker:

| earlier test | on the present scheduler |
|---|---|
| `TestWorkGoesOnWhenHeavyJobsStarveAnyway` | passes, and is back |
| `TestHeavyJobsAndWorkThatYieldsEachGetAShare` | fails: heavy jobs get 0.47 of the core, and it asks for 0.6. Probably that is because nothing yields to a job's last task |
| `TestNothingYieldsToAnotherProgram` | its rule is gone, at the cost shown above |
| `TestOneClientsLightJobsLeaveAnotherItsShare` | its successor checks the class of a job, and no share |
