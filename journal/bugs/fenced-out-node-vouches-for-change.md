# A fenced-out node vouched for a change to the inventory

**Found by:** An outside test of requests that change the inventory at f8b9c46.

**How it showed:** `fenced-out-node-vouches-for-change`: a retraction was acknowledged on A and on the fenced-out B. A lost its
disk and rebuilt from C alone, and both called the retracted time complete. `revoked-token-reads-again` did the same with a
revocation.

**Cause:** A change counted as spread on any two holders. But beside a fence-out a replica starts from one peer, and takes only
that peer's inventory.

**Fix:** Each reply to a probe says which replicas do not serve, and whom they have fenced out, read after the revision is
durable. Two holders count only if neither is out, and both serve or the third is out. A replica completes a fence-out only once
it has the other survivor's revision, which covers changes from before. A pardon still counts the outcast, since it is read only
through a refresh.

**Tests:** `TestAFencedOutNodeDoesNotVouchForAChange`, `TestWhichTwoHoldersMayVouchForAChange` and
`TestNoPeerIsExcludedOnAnOlderInventory` failed with the fix taken out.

**Notes:** Asking only who is fenced out is not enough: one survivor may have recorded the outcast's new ticket while the other
still excludes it. Hence the demand that both serve. The cost is that a change waits while a shard has one holder down and another
starting. 
The first version demanded that of every cluster, and so refused all declarations of 18 nodes for one stopped shard. With
four nodes or more, a start from one peer refreshes the inventory anyway, so the demand is left out there, apart from
[fence-outs that date from before the growth](fence-out-from-before-growth.md).
Nodes of the release before report nothing, and count as they did.
