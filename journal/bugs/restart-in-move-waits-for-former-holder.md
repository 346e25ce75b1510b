# A restart during a move waited for a silent former holder

**Found by:** The work on moves beside a lost disk, in the second version.

**How it showed:** `restart-in-move-waits-for-former-holder`: one of four nodes was frozen and drained. As its first seats changed
hands, another node crashed and restarted. Queries got 503 for as long as the frozen node stayed away.

**Cause:** A silent node's seats moved after 10 s, but it was fenced out only after 30 s. In between, it may hold the only other
copy of what the restarted node has saved. Once a seat has moved, nobody can fence its former holder out.

**Fix:** The order is turned round. With four or more nodes, a replica whose seat is to move is fenced out after 3 s of silence, and
the inventory moves a silent holder's seat only once both peers exclude it. Rule 24 then spares the wait. The inventory waits for
at most 40 s of silence, so a node that only the leader cannot hear is still replaced. No rule of safety changes: the model lets a
fence-out happen at any time, and a move after it.

**Tests:** `TestASilentHolderIsExcludedBeforeItsSeatMoves` and `TestASilentHolderIsExcludedForItsMove` each fail without their part.
The seeds mark one seat as outgoing in each move. The script passed six runs of six.

**Wrong guess:** At first only shards that had a learner hurried. A node takes in two shards at a time, so the script failed six
runs of six on the others, where the drained node was just a silent peer. All the seats of a node that is drained or removed count.

**Cost:** A node that is being drained and pauses for 3 s must catch up again. If both peers run f8b9c46, or the inventory is no
witness, a silent node's seats move after 30 s, not 10. With two of four nodes on f8b9c46, a frozen one was drained in 13 s.

## What has no fix

`crash-with-former-holder-in-move`: the former holder A is well when its seat passes to D, and dies before it has handed over. B
crashes too, and restarts. B, C and D cannot tell these apart:

1. B's disk is current.
2. After the disk was copied, A and B saved f, whose messages to C were lost. B starts on the copy.

To serve in the first is to answer without f in the second. The model's `without/22-waiting-for-the-former` is that run. It is
[a crash beside a fresh death](fenced-out-node-cannot-return.md), with a move.

On processes, all three nodes' `/v1/ready` said to bring A back, on an empty disk if need be. With A on an empty disk they served
within a second, with every reading. `--trust-disk` on B did so within two.
