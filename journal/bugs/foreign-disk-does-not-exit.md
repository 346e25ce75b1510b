# A node ran on with the folder of a larger cluster

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A node of three, started on a folder of a cluster of four, did not exit.

**Cause:** Strangers had to be most of the folder's own cluster, and were looked for only in the first second.

**Fix:** Most of the nodes in `--peers` are enough, and the node looks until it has caught up.

**Tests:** `TestAFolderOfALargerClusterIsRefused` failed with the fix taken out.
