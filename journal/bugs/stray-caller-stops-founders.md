# A call from another cluster stopped a founder that had moved

**Found by:** A tester of the fixes to the cluster.

**How it showed:** A founder moved to the address of another cluster's dead node of the same name. It exited at every start.

**Cause:** The exit that is meant for the founders of a second archive applied to any disk that had founded a cluster.

**Fix:** It applies only to a founder that has never left the address at which it founded.

**Tests:** `TestAFounderThatHasMovedOutlastsAnotherClustersCalls` failed before the fix.

**Notes:** A cluster that is founded at such an address cannot be told from a second archive, and that founder still exits.
