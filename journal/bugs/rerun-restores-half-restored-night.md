# A second restore took the night of the half-restored cluster

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** A restore was interrupted, and the nightly backup ran. Run again, the restore exited 0 with 201,600 of 1,152,000 readings. After the vouch, a prune removed the only full night.

**Cause.** The last night was taken for the fullest, and a vouch, which speaks of machines, for proof that the readings were restored. `--overwrite` trusted it too.

**Fix.** A restore adds the night that was being restored, if the last lacks anything of it. Prunes and `--overwrite` compare the readings. See [Deleting only on proof](../deleting-on-proof.md).

**Tests.** `TestARestoreThatIsRunAgainGoesOnWithItsNight` and `TestAVouchProvesNoReadingRestored`.
