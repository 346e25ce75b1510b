# A prune removed the only night with a revival

**Found by** a test of the fixes to backups, at fa1706c0. 0db567d4 has it too.

**Showed as** a complete 10 for 10 to 74, after old disks, `--trust-disk`, a night, a prune and a restore.

**Cause.** `listings.Lost` took the ended term before the revival for the same one, since site and labels agree.

**Fix.** A term that has ended by then does not count.

**Test.** `TestARevivalIsNotTheTermThatEndedBeforeIt`, which fails without the fix.
