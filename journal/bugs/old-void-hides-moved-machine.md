# A void by site from before the upgrade hides a machine that moves (open)

**Found by** an outside test of the upgrade at 63b5a04f.

**Showed as** a complete 3 for 10 at the machine's new site.

**Cause.** Until every node is upgraded, a void does not record its match. Its entry is then the same as that of a void by name, which must follow its machine.

**Fix.** A void by name now stores a match that every term passes. One without a match ends at its machine's next move, and an undecided void makes the rest a tail until somebody reverses it or voids again.

**Dropped.** Refusing the move would leave an agent's new site complete without it, since an agent cannot answer. Doubting moves that are stored already would change old answers for every void by name.
So those still need the old step: reverse and repeat the void.

**Cost.** A void by name of the fifth version looks the same, and needs that decision too.

**Tests.** `TestAMoveUnderAVoidWithoutAMatchIsUnknownUntilSomebodyDecides` and `TestAVoidByNameFollowsItsMachine`.
