# A restore forgot a machine that had only a hole

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** Bounds of 3 to 67 became a complete 3.

**Cause.** Only sources that this process had declared, or that had kept facts, were compared with a new archive.

**Fix.** Every source that was ever declared is reviewed, at a start and after each sign of a loss.

**Test.** `a machine that has only a hole comes again, also after a restart`, in `TestASpoolSendsAgainWhatAnArchiveHasLost`. It failed before.
