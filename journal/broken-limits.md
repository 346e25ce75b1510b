# Limits broken by expired readings

**The problem.** A value beyond a limit makes that side infinite until an operator widens the limit. At first a
scan worked this out from the extremes of the stored days. The checker, run across a move of the horizon, showed
the flaw: once the day with the bad value was deleted, the false limit counted again. Replicas delete at different
moments, so the bounds could also go back and forth.

| option | verdict |
|---|---|
| keep the extremes in the floor part of each store | Not built. Catching up and backups both copy facts, and an extreme is none, so each would need a new field. Showing it to an operator would need a question to the shards |
| change the inventory before acknowledging the write | Not built. Writes would need a leader, and a rising counter would make a change for every reading |
| **remember the extremes in the inventory, afterwards** | Chosen. The inventory already reaches every node and every backup, and operators read it when they widen a limit. Until it has the value, the stores do |

**Order.** The leader collects outliers, commits them, and only then advances the horizon. That alone leaves a
race: a write to the oldest day can be saved after the nodes have reported. So a store also refuses to delete
days whose values the inventory does not cover. It judges by a snapshot that is a minute old, because a running
query was planned on an older revision than the newest.

**Creeping.** A source is reported when it newly breaks a side, and otherwise only when days are about to expire.
So a counter that keeps rising past its limit costs a share of one change a day.

**What remains.** If a value is saved in that race, and a replica that missed it catches up only after the horizon
has moved, that replica takes the limit to hold until the leader's next round.
