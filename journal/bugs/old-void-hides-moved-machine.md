# A void by site from before the upgrade hides a machine that moves

**Found by** an outside test of the upgrade at 63b5a04f.

**Showed as** a complete 3 for 10 at the machine's new site.

**Cause.** Until every node is upgraded, a void does not record its match. Its entry is then the same as that of a void by name, which must follow its machine.

**Fix.** A void by name now stores a match that every term passes. One without a match ends at its machine's next move, and an undecided void makes the rest a tail until somebody reverses it or voids again.

**Dropped.** Refusing the move would leave an agent's new site complete without it, since an agent cannot answer. Doubting all stored moves would change old answers for every void by name.

**Stored moves.** A void that was made after a move was matched against both terms, so only later moves are in doubt. The upgrade splits the void at a term that begins after it,
or was backdated after it, or that no void has ever amended. A restore can go only by the first of those. [The rest stays hidden](../two-truths/records-that-earlier-versions-lack.md).

**Cost.** A void by name of the fifth version looks the same, and needs that decision too.

**Tests.** `TestAMoveUnderAVoidWithoutAMatchIsUnknownUntilSomebodyDecides`, `TestAnUpgradeDoubtsTheMovesThatFollowedAVoidWithoutAMatch`, `TestABackupThatHasAMoveAfterAVoidWithoutAMatchLeavesThatUnknown` and `TestAVoidByNameFollowsItsMachine`.
