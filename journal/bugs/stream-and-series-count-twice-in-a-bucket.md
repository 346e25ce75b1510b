# Stream and series count twice in a bucket

**Found by** the seeded world, with seed 932426. It fails at a3e1e79a too.

**Showed as.** A relay names a metric both ways, and a stalled sender makes its series come before its stream. The metric changes hands. With `over`, a bucket around that seam counts the machine twice.

**Cause.** The target was declared while no plain sample had come, so it answered for the metric until the stream took over. With `over`, a stream and a series are two sources.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
