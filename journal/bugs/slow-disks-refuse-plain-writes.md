# A very slow disk beside a dead node refuses writes without a hold (open)

**Found by** the tester who repeated the recorded check, at 0e38e6ee, which caused it.

**How it showed.** One node of three was dead, and another took 4 s for each sync. Under a shortened hold, 9 to 12 of 80 writes without a hold got 503, against 1 of 80 before, and none with a hold. At 2 s none failed.

**Cause.** By reading, [the barrier before such a write](stale-node-skips-doubt.md) waits for other writes' syncs, and the write then waits for its own.

**Tried, and failed.** Each replica has three seconds for that barrier, so I gave it the ten that a write has. A test with a slow barrier passed, but the script still had 7 and 10 failures, so that limit is not the cause, or not alone.
I took it out again. The barrier stays, since it ends a wrong answer.

**Test.** The script of this name is expected to fail.
