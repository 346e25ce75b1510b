# Stream and series counted twice in a bucket

**Found by** the seeded world, with seed 932426. It fails at a3e1e79a too.

**Showed as.** A relay names a metric both ways, and a stalled sender makes its series come before its stream. The metric changes hands. With `over`, a bucket around that seam counted the machine twice.

**Cause.** With `over`, a stream and a series are two sources. So any handover did this, also one by a plain change of flags.

**Fix** (`query/handovers.go`). Such a bucket is refused with 422, as one with two names of a machine is, and the message names the seam. The two cannot be reduced as one,
since the stream may be a sum of several series. Levels, PromQL, and reductions to which a split makes no difference are answered as before.

**Cost.** Those questions need `then`, two ranges or `partial=true`. Other `over` questions that match targets make one more pass over their streams.

**Test.** `TestABucketDoesNotCountAMachineAsAStreamAndAsASeries`. The world asks for a level after this refusal, if the listing shows both a stream and a series of that machine.

**Still open.** Past the refusal, the seed's list shows that the stream's backlog is set aside. It is now `testdata/open/stalled-stream-comes-after-its-series.list`.
We have not examined a PromQL window over a target that has no labels, whose series could pass for the stream's.
