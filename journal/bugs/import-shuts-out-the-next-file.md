# An import called time complete that it had not seen

**How it showed.** The next file began a second early, and was refused: the maximum stayed 1 for 100. After a short day, `missing` was too low.

**Cause.** The last row closed its whole step, and a silence after punctual rows began only when the next row was due.

**Fix.** The last row closes its slot, unless `--through` says more. A silence always begins a twentieth of a pace early.

**Test.** `TestAnImportClaimsNoTimeThatItHasNotSeen`.
