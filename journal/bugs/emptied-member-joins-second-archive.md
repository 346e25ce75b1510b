# An emptied member joined a second archive

**Found by** an outside test of the cluster under faults at 0db567d4.

**Showed as.** The removed founders were started on empty disks, and formed another cluster. A member whose `--peers` named
one of them lost its disk, joined them, and acknowledged writes there. A total of 11 was a complete 8 through one node, and a
complete 3 through the other.

**Cause.** An empty node listened for its own cluster before it founded one, but not before it joined one. And only founders
ever stopped for the calls of another cluster.

**Fix.** It listens for the same second before it joins, and joins no cluster while another calls it a member. If its own
cluster was out of reach then, it exits at the first call.

**Test.** `TestAnEmptiedMemberJoinsNoSecondArchive` and `TestAMemberThatJoinedASecondArchiveStopsOnceTheFirstCalls`.

**Tried, and cost.** A new node joins a second later. A node that is moved to another cluster under the same name and address
must be removed from the first. While its own cluster is out of reach, an empty node cannot be told from a new one.
