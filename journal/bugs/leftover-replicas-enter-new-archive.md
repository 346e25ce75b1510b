# Replicas of a deleted cluster entered a new one

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A new cluster was founded beside one leftover `replica/` folder. After the advised `--trust-disk`, machines
that had sent nothing had 1,440 readings.

**Cause:** Only `inventory/` named the cluster, and source ids begin again in each.

**Fix:** `replica/cluster` names it too. A node with that file is not empty, and joins no other cluster. Replicas without it are
refused if `inventory/` names no cluster either; otherwise the file is added.

**Tests:** `TestReplicasEnterNoOtherCluster` failed with the fix taken out.
