# Copy labels a relay's backlog

**Found by** the seeded world, with seed 932043. It fails at a3e1e79a too.

**Showed as.** A relay that has never had a link gets another `--label`, and `lacuna copy` declares its machines with that first. The relay's backlog counts under the new label too.

**Cause.** The copy's term is the machine's first, and the relay's admission moves it back. We have not traced why the earlier labels get no stand-in.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
