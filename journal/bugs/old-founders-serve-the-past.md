# Founders on old or empty disks took each other for the cluster

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A cluster grew to six and its founders were drained. `old-founders-serve-the-past`: started together on copies
from before, they gave old answers as complete, and lost what they acknowledged. `wiped-founders-found-again`: on empty disks they
founded a second archive.

**Cause:** A starting node believed its own ledger and `--peers` about who the members are, within milliseconds. The present
members dialed it meanwhile and named their cluster and revision, but nothing read that.

**Fix:** A starting node listens for a second before it founds, votes or opens its replicas, unless a member that has caught up
answers first. An empty node that a member has called never founds. One that hears of a later revision waits for it. Founders
exit once most of them are called by a node that they do not know, which has a leader and is of another cluster or on another branch.

**Tests:** `TestFoundersOnOldOrEmptyDisksFindTheClusterThatOutgrewThem` and `TestASecondArchiveStopsOnceTheFirstCalls` failed with
the fix taken out. So did `TestOldFoundersThatHaveGoneOnStopOnceTheClusterCalls`, for a case that a second look found: old founders
that had changed their inventory refused the returning cluster as a fork, and went on serving the past for good.

**Notes:** Founding and a start of all nodes take up to a second longer. What remains is `old-founders-alone-serve-the-past`, and has no fix inside the nodes. Take two
histories. In one, three nodes are stopped and started. In the other, they are stopped, copied and started; the cluster outgrows
them; and they start on the copies while the others are cut off. Disks, command lines and messages are the same, so they must act
the same, and in the first they must serve. Empty disks and a first start are such a pair too. Readings that old founders
acknowledge while cut off are still lost when they learn that their shards have moved: keeping them was considered, but a node
that was replaced while it was away sees the same jump, and would keep all its shards for ever.

Callers without a leader stop nobody, since a copy of a node that was started with the real addresses looks the same. Nor are old
founders stopped if the cluster's last 16 reigns all began after their revision; its members refuse them all the same.
