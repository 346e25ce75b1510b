# One new night stopped the released program's backups

**Found by** an outside test of the upgrade, on the first version of revocations in backups. No release had this.

**Showed as.** After one night by the new program, that of 0db567d4 could not back up to the folder, prune it or restore it.

**Cause.** The header had a new field for revocations, and headers are read strictly. We had taken that for acceptable, but a node may go back.

**Fix.** A revoked token is stored as one that expired at time 1, which that program passes over.

**Tests.** `TestAHeaderHasOnlyTheFieldsOfRelease0db567d4`.
