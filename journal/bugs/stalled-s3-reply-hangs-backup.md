# A stalled reply hung a backup

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** It still waited after 900 s.

**Cause.** Only the wait for the headers had a limit.

**Fix.** A connection fails once no byte has moved for 30 s. One loop repeats every kind of call for two minutes, so a listing outlasts a server's restart too.

**Tests.** `TestAnObjectThatAServerNeverGivesIsNamedAndReplaced`, and the odd seeds of `TestWhateverHappensTheNightsKeepEveryReading`.
