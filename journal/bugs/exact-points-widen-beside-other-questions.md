# Exact points got wider bounds while other questions ran

**Found by** a tester of [the recount's limits](recount-costs-too-much.md). No release had this fault.

**How it showed.** On nodes of 512 MiB, totals of flows that balance were exact when asked alone. With eight clients at once, most answers had bounds that differ.

**Cause.** The asked node took every refusal of a recount as a reason to keep the first pass's bounds, also a passing `overloaded`.

**Fix.** That refusal reaches the client, which asks again. Bounds are kept for what can never fit, and for a shard that is lost between the passes.

**Test.** `TestAnOverloadedRecountRefusesTheQuestion` got an answer without the fix. One case of `TestARecountWithoutRoomLeavesTheBounds` demanded the fault.
It now has the replicas say "too large", and the test is named `TestARecountThatCanNeverFitLeavesTheBounds`.

**Cost.** Such a question can get 429 after its first pass has been done.
