# Trying to break markers and receipts

[Markers and receipts](old-disks.md) were tested by a recorder that shares no code with Lacuna. It notes every request and reply while nodes fail under
load, and checks them against the promises. It now also reboots nodes, puts several back on old folders at once, and plays an operator. That one gives
`--trust-disk` only to a node that has asked for eight seconds, and the run fails unless a disk was lost beside a reboot, or several were old.

## What broke

**Old folders took declarations.** All nodes were started on old folders, and stopped their shards as they should. But one copy had the latest revision of the
inventory, so the others took it from there and counted as caught up. They acknowledged declarations, while `/v1/ready` asked for the latest folders. Putting
those back lost the declarations, and the latest folders were then called old. It showed in both runs that drew this fault. A quiet inventory makes it the usual case.

| option | why not |
|---|---|
| an old holder does not count towards an acknowledgement | its age is known only once the replicas are open, and a node may need a change to get that far. Unacknowledged changes would still outrun the latest folders |
| an old leader commits nothing | its own rebuild may need a pardon |
| **an old folder stays out until two holders of a shard have caught up** | chosen. It then meets every acknowledged change on a disk that stays. It costs a second read of the log at each start in the same boot |

**A folder that was left on another machine passed as proved.** A node is moved by copying its folder, and later the first machine's process starts again. Its marker is true
to the stale folder. With one peer away, that is one old disk and one node down, which the promises cover, and which the release before markers survived.

| with | it gave | now |
|---|---|---|
| four nodes, the third replica fenced out | the stale replica sponsored the outcast, and answers lacked saved readings | a proof never stands in for the only peer that is not fenced out. Only that one could have started a copy alone |
| three nodes, the third restarted | a listing without a declared machine, then a leader and a forked inventory. The advice for a fork would have set aside the one current folder | the proofs of the ledger and the Raft state count once a replica serves on its own. The replicas' tickets show the later life |

Letting a proof expire would only have made this rarer. Having peers remember each node's boot needs a new message and a place to keep it, and the tickets say the same.
The price is that the inventory waits for the replicas' 1.5 s. A copy that was started with `--trust-disk` can still be unknown to one peer.

**During an upgrade, a mean's bounds could turn infinite.** An upgraded node sent slack for a cell in which no source was certain, and an earlier one divided that by
the number of certain sources. It took a negative limit, and showed in 6 answers of one run. Such a cell now has no slack, as in the last release.

## What held

- Power cuts of all nodes, rolling reboots, and both during joins, drains and removals, never needed the operator. The simulation and the whole-node episodes now fail if they do, and 2,500 further seeds of the simulation passed.
- Real agents met all nodes on rebooted old disks. The nodes stopped within a second, one `--trust-disk` sufficed, and every value that the agents had taken was stored once 20 s later.
  That included a machine and a term from after the snapshots.
- Node-by-node upgrades from the last release, with steps back, TLS and tokens. Until one has ended, a wipe beside a mere restart needs the operator. If the wiped node
  runs the earlier program, only its upgraded peer names the mend, which works.
- Complete cells had equal bits, and no bound moved outwards by a last digit.

## The tests that had changed

Healing in the simulation had gained half its deadline even where no operator came, and both simulated operators gave the word without asking whether any disk had lost data.
Both are as strict as before again. The model's new rule applies only where two disks fail at once, so it cannot change the long cases.

Four stops now need a reboot, and had lost their failing scripts. Each has one again, and so has the new stop.

The recorder was wrong three times. It restarted a removed node and blamed its exit, took the reply to its own timeout for a refusal, and did not know that a declaration
gets 503 if its `since` passes while a leader that has just crashed waits. With those mended, it still catches all 45 forged lines.
