# A call from another cluster stopped a founder that had moved

**Found by:** A tester of the fixes to the cluster.

**How it showed:** A founder moved to the address of another cluster's dead node of the same name. It exited at every start.

**Cause:** The exit that is meant for the founders of a second archive applied to any disk that had founded a cluster.

**Fix:** It applies only to a founder that has never left the address at which it founded, and only if most members are called so.
The first repair had just the former, so a cluster that was founded at such an address still lost that node.

**Tests:** `TestAFounderThatHasMovedOutlastsAnotherClustersCalls` failed before the first repair.
`TestAClusterFoundedAtAnAddressThatAnotherDialsGoesOn` failed when one called node was enough. With processes, a cluster that was founded
while the other was frozen kept its node after the thaw.

**Notes:** The exit of one node of three never stopped a second archive anyway. If most founders have the names and addresses of a running
cluster's members, they are that second archive for all that anyone can tell, and they exit.
