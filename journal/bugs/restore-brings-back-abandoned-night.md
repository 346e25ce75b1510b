# A restore brought back a night that had been given up

**Found by** an outside test of the first version of the proof.

**Showed as.** An import was undone by restoring an earlier night. A later plain restore added the night with the import, for a complete 20 in place of 10. No release had this.

**Cause.** Any night of an earlier archive was added if it had something that the last lacked.

**Fix.** A root says which backups were restored into its archive. Only such a night is added, and the others are named.

**Tests.** `TestARestoreAddsTheNightsThatTheLastOneLacks`.
