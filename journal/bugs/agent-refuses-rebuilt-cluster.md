# An agent refused a rebuilt cluster

**Found by** an outside test of [the clients' revocations](removed-node-poses-as-archive.md), which caused it.

**Showed as.** A running agent refused all nodes of a new cluster with a new CA, until it was restarted.

**Cause.** It kept revoked certificates by their common names, which are the same in every cluster.

**Fix.** It keeps the name of the CA too. Where a new cluster uses the very certificates that were revoked, the error says to restart.

**Test.** `TestARevocationCoversOnlyItsOwnCA`.
