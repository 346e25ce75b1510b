# A prune deleted the backups in a folder within its own

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** Pruning `backups/` emptied `backups/data/`, where another archive was backed up.

**Cause.** An object counted as the shelf's own by the end of its name, at any depth.

**Fix.** The whole name must fit.

**Tests.** `TestAPruneLeavesAShelfWithinItsOwn`.
