# A wiped disk beside an old one gives a wrong answer (K3, K4)

**Since fixed:** the shard now stops; see [old-disks.md](../old-disks.md). What follows is why it had stayed open.

**Found by:** The project's own model, as `limit/wipe-and-old-disk-at-once`. The script shows it with processes.

**How it shows:** While C is down, A and B save readings. A is put back on a snapshot from before, B is wiped, and all start. The
answer lacks those readings, and is called complete.

**Why it stays open.** Take two histories. In the first, all three lose power at the moment of the snapshot, and B is wiped. The second
is the one above. In both, A starts on the disk of that moment, C on its own of that moment, and B on an empty one. Nothing else is
kept, and clocks cannot tell time that was spent running from time spent off. So the nodes act alike in both. In the first, one replica
has lost its disk, and the promises require that the shard serves.

**What can be noticed.** Only C can know anything, and only what it heard from A after the snapshot.

| C knows of | what happens |
|---|---|
| a later life of A that renewed its votes | A counts as having lost data too, and the shard stops |
| a later withdrawal of A | the same. The present rule 13 had missed this; it is mended |
| a later start of A, of which it heard no more | nothing. A late fence from a disk that A lost earlier leaves the same records beside a sound disk, and discarding that was [a loss of its own](sound-disk-discarded.md) |
| facts, revisions or Raft entries that A lacks | nothing. A may have lagged, while C saved them with B |

**Damage.** Two replicas with damaged files of one day stop the shard, as `TestReplicasDamagedOnTheSameDayWaitForTheOperator` shows. If the third
lacks those readings, no copy is left. An answer without them takes `--trust-disk`.

**Tests:** `TestAWithdrawalOutdatesAnEarlierDiskOfTheSameLife` failed without the mended row. The model has the same rule.
