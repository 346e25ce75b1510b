# Later backup brings back a refusal

**Found by** the seeded world, with seed 931575. It fails at a3e1e79a too.

**Showed as.** You restore two backups in turn, both made while a producer was refused at a limit. Questions about its site are refused until `lacuna machines vouch --refused-at`, though it has long been declared.

**Cause.** As far as we can tell from the code: the spool withdraws its refusal once after the first restore, and does not notice that the second brings it back.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
