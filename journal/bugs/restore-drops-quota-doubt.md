# A restore dropped the doubt of a refused declaration

**Found by** an outside test of the fix for quotas.

**Showed as.** A total rightly got 422, since an agent had been refused at a quota. After a backup, a restore and a vouch it was a complete 8 for 16.

**Cause.** A backup had the machines, and none of the archive's other doubts. Producers' waits for another archive were dropped likewise.

**Fix.** The header has `refused` and `waits`. A restore declares them before it lets producers in, unless the archive knows of a later state. The doubt may
have ended after the backup, so a spool says its entry again in each new archive, even if that is empty.

**Tests.** `TestARestoredArchiveRefusesWhatItsOriginalDid`, and the script of this name.
