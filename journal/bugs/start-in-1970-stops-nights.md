# A start in 1970 stopped nights

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** The backup failed with "looks like seconds".

**Cause.** It asked for each day of the first pause, and the route read its times as a person's.

**Fix.** The route takes plain numbers. The backup begins with the last day, and stops once it has as many readings as the holes say.

**Tests.** `TestANightOfAMachineThatStartsIn1970`.
