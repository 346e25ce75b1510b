# The manual's quick way to lock a thief out left the old tokens valid

**Found by** following the manual's procedures in tests, step by step.

**Showed as.** After `lacuna init` on an empty folder and a restart of all nodes, the old admin token still worked.

**Cause.** Tokens are in the inventory, and the manual said to revoke them only after a change of the CA.

**Fix.** It says so for both ways. `TestSecuringAClusterAndLockingAThiefOut` failed with the old steps.

**Also added** to `cli/procedures_test.go`, since no test ran their commands: securing a cluster that began on loopback, replacing a lost admin token, the line that takes
retractions back, `clock confirm` and `restore --check`. These work as written.
