# A copy doubled the backlog of a moved machine

**Found by** the seeded world, with seed 9700986.

**Showed as.** One reading counted under both `e2` and `e2@ayr`.

**Cause.** [The stop for a moved machine](copy-after-a-move-counts-at-the-new-site.md) looked only for saved readings. The move and the readings since were still in a relay's spool, so the copy took the machine for a namesake. The relay then moved it and sent the same readings.

**Fix.** A gap or a tail in the copied time stops the copy too, unless it is voided or retracted.

**Cost.** The namesake of a silent machine needs `--alike distinct` in its first copy, as that of a live one does.

**Test.** The list of this name, and the story `move-while-the-relay-is-behind`. Gaps have only `TestABacklogMayFillGapsAndTailsThatStillCount`.
