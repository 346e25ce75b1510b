# Terms take turns before a copy

**Found by** the seeded world, with seed 931710. It fails at a3e1e79a too.

**Showed as.** A new relay with a write token gets a sum without a link, and `lacuna copy` runs before the admission. The machine gets about ten empty terms, and a scrape that the relay took is not stored.

**Cause.** Its target is ended and resumed with each of its two profiles in turn. We have not found where the scrape stays, so it may be lost.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
