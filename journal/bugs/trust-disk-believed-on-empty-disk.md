# `--trust-disk` was believed for an empty ledger

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A wiped node, started with the flag beside a lagging one, let an acknowledged machine get 404.

**Cause:** The keeper took the flag to mean that the node had caught up, whatever its ledger held.

**Fix:** The flag counts only if the ledger was whole, and errors name it only then. The file `inventory/behind` carries that
knowledge over restarts until the node has caught up, since the ledger looks whole at the second start.

**Tests:** `TestTheOperatorsWordDoesNotCoverALedgerThatWasLost` failed with the fix taken out.
