# An upgrade after a stop doubted a shortened hold for ever

**Found by** a tester of upgrades at 3c7cd51. [The doubt of earlier pauses](pauses-from-before-upgrade-stay-trusted.md) caused it, so no release had it.

**How it showed.** All nodes were stopped for over five minutes, and started with the new program. Each stream with a shortened hold was then `unaware` for millions of years.
Its true pauses stayed doubted, and `restore` refused the machine from every later backup.

**Cause.** The span ends ten minutes after the latest that the time may be. After such a stop nothing bounds that, until the nodes have accepted their clocks.

**Fix.** If the end of the upgrade would change a machine, the leader puts it off while the time is in doubt, and logs why (`inventory/keeper/screen.go`). Taking the leader's clock
instead would trust false pauses if that clock is behind.

**Test.** `TestAnUpgradeDoubtsAShortenedHoldOnlyOnceTheTimeIsKnown` failed without it. In the tester's script the span ends after ten minutes, and the backup restores.

**Cost.** Such an upgrade ends only when the nodes have accepted their clocks, or an administrator has confirmed them.
