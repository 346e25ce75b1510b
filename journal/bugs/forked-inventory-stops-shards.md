# A node on a lost branch of the inventory stopped its shards

**Found by:** An outside test of requests that change the inventory at f8b9c46.

**How it showed:** A change of the retention that was never acknowledged survived on one node of 18, while three voters lost their
disks. That node was kept out, and 25 sites had no answer.

**Cause:** The voters gave the revision to another change, and nodes whose branches differ refuse each other.

**Fix:** A greeting lists the last 16 branches. A starting node without a vote goes back to the last revision that it shares with
a caller that has a leader, if nothing since changed a machine, a seat or the horizon.

**Tests:** `TestANodeDropsALostChangeThatTouchedNoMachine` failed with the fix taken out.

**Notes:** A branch that declared machines still keeps its node out, since its ids may name other machines by now. The test first
shortened the retention, and rightly failed: that had moved the horizon.
