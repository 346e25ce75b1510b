# A dropped reading came back beyond a retirement

**Found by** `TestRandomRecoveriesOfWaitsAndResetsTellTheTruth`, which adds readings that wait, admissions and resets to the seeded restores. 5 of its first 40 seeds showed it.

**Showed as.** A machine was reset, and later retired or reset again. With the backup from before the reset restored first, the dropped reading was a complete 50.

**Cause.** The newer backup retracts what the older brought, but did so only up to the end of its own term.

**Fix** (`yield`). After a reset, the retraction reaches as far as a fact of the older backup can have lain ahead.

**Tests.** `TestANewerBackupRetractsWhatItsResetHasDroppedBeyondARetirement` failed before. All 40 seeds pass since, and three of the five run by default.
The seeded test also demands that no reading is reported as expired, and that the newest backup first gives the very answers of the original.

**A mistake of the test.** It first retired machines without naming the term. Just after a reset, that end did not reach the new term, and a later admission was refused. It names the term.
