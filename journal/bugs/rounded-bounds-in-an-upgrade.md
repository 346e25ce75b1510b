# A complete cell had two bounds during the upgrade from the third version

**Found by** the project's upgrade test, before 0db567d4.

**Showed as** bounds that differ by rounding, on a node that had just started.

**Cause.** If the exact scan failed, the rounded sums of the old nodes were given after all.

**Fix.** That fallback is gone. The node gives 503 for such a question until each of its shards has an upgraded replica, and clients turn to another node.

**Test.** `TestUpgradedNodesSettleWhatRoundingLeavesOpen`, which used to allow the rounded bounds. It fails at 0db567d4. `TestRoundedSharesGiveBoundsThatHold` got its rounded figures through the fallback, and now takes them from the first scan.
