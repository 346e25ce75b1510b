# A dead exporter of another job stopped the sum of a recording rule

**Found by** a tester of the fixes to the relay and the restore. The fix for exporters that were never up had caused it.

**Showed as.** The series of a sum had no `job`. An unrelated exporter on that machine was down from the start, and no sum was stored.

**Cause.** For such series every job of the machine is guessed to give the metric, and a sum waited for each dead target of such a job.

**Fix** (`relay/targets.go`). A sum waits for a target only if a series has named its job, or if that job is a guess and has been up on the same machine.

**Wrong turn.** I first meant to guess only the jobs that are up. By reading, the same exporter on any other machine would then have stopped the sum again.

**Tests.** In `TestStories`, `a dead target of another job has no part in the sum of a recording rule` failed before. The story after it keeps the doubt that remains.
The tester's script holds.

**Limit.** If a recording rule adds up several jobs, one that has never been up on a machine is not missed there.
