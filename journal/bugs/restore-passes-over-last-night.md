# One 404 made a restore take the night before

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** A gateway gave one 404 for the last root. The restore exited 0 with 60 of 120 readings.

**Cause.** A root that was listed and not found counted as just pruned, and any 404 as a missing object.

**Fix.** The bucket believes a 404 only if a listing agrees, and otherwise asks again. A root that stays listed and cannot be read is an error.

**Tests.** `TestWhatIsListedAndCannotBeReadIsNotPassedOver`, and the odd seeds of `TestWhateverHappensTheNightsKeepEveryReading`.
