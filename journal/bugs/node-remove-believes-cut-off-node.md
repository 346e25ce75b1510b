# Commands acted on the word of a node that was behind

Also `backup-beside-empty-node-forgets-horizon`, `restore-beside-empty-node-skips-guard`, `labels-listed-from-old-inventory`
and `partial-answer-omits-declared-site` (K18).

**Found by** an outside test of the operator's tools and of requests at nodes that are behind, at f8b9c46.

**Showed as.** `node remove` said that a node with 48 replicas was gone. A backup recorded no horizon, so that its restore gave
complete totals for expired days, and a restore took a used archive for a new one. A cut-off node listed old labels, and its partial
answer left a new site unnamed.

**Cause.** These reads passed no barrier, and the client asks its nodes in turn.

**Fix.** `/v1/cluster` and `/v1/nodes` take `current=true`, which passes one. Backup, restore, import, `retention`, `node` and the commands
under `machines` use it. Without it they answer as before, since an operator needs them most when there is no quorum. The list of labels
passes a barrier too, and a partial answer for which neither a shard nor the inventory's barrier vouches is 503.

**Cost.** With two of three nodes down, `partial=true` gets 503 in place of an answer without figures. The checker's allowance for
such answers is gone. A node that is yet to be upgraded refuses the parameter, and is then believed as before.

**Tests.** `TestACutOffNodeDoesNotVouchForARemoval`, `TestABackupTakesNoHorizonFromAnEmptyNode` and the script `p5-never-silently-wrong`.
All fail without the fix. A first form of the first, which gave the command both addresses, passed without it, so a proxy now chooses the node.
