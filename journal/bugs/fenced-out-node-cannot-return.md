# Stops of three nodes that stay open

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** `fenced-out-node-cannot-return`: one node is fenced out, another dies, and the first returns.
`first-and-last-stopped-do-not-serve`: three are stopped in turn, and the second stays down. Both get 503.
`stop-beside-frozen-node-blocks-declarations`: one is stopped while another is frozen, and declarations get 503 when that carries
on.

**Cause:** In the first, the survivor cannot tell a dead peer from one that is cut off, and which would let an old copy of the
survivor's disk start. In the second, the last node's disk looks like a backup of it. In the third, the voters are down to the
leader and the stopped node.

**Fix:** none. In each, `/v1/ready` or the error names the absent node, and starting that ends the stop, also on an empty disk.

**Notes:** For the third, keeping three voters was worked through on paper. The stopped node could then not vote after its restart
while the other stayed silent. The leader could vouch for it once, from memory, but not across its own restart. So two nodes that
are stopped in turn beside a dead one would no longer come back, which they do today: one stop would be traded for a more common
one. A restart during a move, beside a dead former holder, was not attempted.
