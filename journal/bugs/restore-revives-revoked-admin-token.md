# A revoked admin token worked again after a restore

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** The first admin token got 200 in the new cluster, without a warning.

**Cause.** The old credentials add it, and backups had no revocations.

**Fix.** A backup by an administrator has the revoked hashes. The restore revokes those tokens last of all, since it probably runs with one. It names a token that it cannot revoke, and without revocations the admin tokens that the backup does not know.

**Tests.** `TestARestoreRevivesNoRevokedToken`.
