# Full spool leaves a hole before the start

**Found by** the seeded world, with seed 932071. It fails at a3e1e79a too.

**Showed as.** A new relay with a write token has a full spool before its first link. The slot before its start can stay a hole after the admission.

**Cause.** Not traced. The mark that joins the admitted readings to the start seems to be missing.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
