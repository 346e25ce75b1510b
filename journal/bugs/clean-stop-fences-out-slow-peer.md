# A clean stop fenced out a peer whose disk was only slow

**Found by** a tester of [the fix for quiet shards on a hung disk](restart-beside-hung-disk-stops-quiet-shards.md), which made it far wider. f8b9c46 has it for shards with writes.

**How it showed.** Each sync of C took 1 s, and B was stopped. All of C's replicas were fenced out, and questions got 503 for 71 s. Nothing was lost.

**Cause.** A stop excluded a peer at its first word of a stall. And a replica called itself stalled by the age of its oldest waiting step, which may need two syncs. With syncs
of 2 s and steady writes there was always such a step, so it never seemed sound.

**Fix.** A stop excludes a peer that it hears only once the stall has lasted 4.5 s. A stall counts from the last sync that let a step go on. The first change alone mended the regression,
but with syncs of 2 s and one writer, that writer's shard was still fenced out.

**Test.** `TestAStopExcludesAHungDiskButNoSlowOne` failed without either change.

**Cost.** A stop beside a disk that has just hung, or filled up, takes up to 4.5 s longer. A disk whose syncs take over 3 s can still pass for a hung one: the test failed at the equivalent of 4.2 s.
