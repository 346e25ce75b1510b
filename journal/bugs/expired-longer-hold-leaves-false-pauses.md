# False pauses stay trusted if the term with the longer hold has expired

**Ended:** the upgrade and the restore [now ask](../shortened-holds.md#an-expired-term). **Found by** reading the fix for [pauses from before an upgrade](pauses-from-before-upgrade-stay-trusted.md), and then shown on processes.

**Shows as.** Under f8b9c46, term 2 shortened a hold from 6m to 1m, and the producer went on with an 8 every four minutes. Term 1 expired. After the upgrade, and after a restore of that
release's backup, the level is 2, complete. The script restores such a backup, which f8b9c46 took.

**Cause.** That release kept the longer hold only in term 1.

**Nothing tells the cases apart.** I gave f8b9c46 a second machine, whose hold was 1m all along, whose term 2 changed only a label, and which had the same readings. Once term 1 had expired,
their listings and their readings were equal but for the name. A level of 2 is right for that one.

**Tried.** The upgrade and the restore gave the greatest former hold, 366 days, to each stream with a hold whose first term had expired. The script passed, with 2 to 50. But a relabelled machine
that was off for an hour went from a true 4 to the bounds 4 to 36. So it would go for every pause of every machine that has outlived a term. f8b9c46's agents begin a term to give holds to the first
version's streams, so that can be a whole fleet. Their complete and true answers would turn incomplete at the upgrade, so `missing` would grow where nothing was wrong. I took it out. A smaller former hold would be a guess.

**What to do.** An administrator who knows of the shorter hold declares `former_hold` and `unaware`, as docs/reference/terms.md shows. Terms that are shortened after the upgrade keep their former hold themselves.
