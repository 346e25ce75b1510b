# One hung disk refused writes without a hold

**Found by** a tester of the fixes to holds, at b750d412. d3fe2388 caused it.

**How it showed.** One follower's syncs hung. For about 30 s, writes without a hold under a shortened hold got 503 at the sound nodes, 9 of 199, and level questions waited up to 4.7 s.

**Cause.** The leader has three seconds to look for holes, and gave each replica three seconds, in a fixed order. So the second replica was never asked.

**Fix.** `askShard` asks the next replica once one is as late as a live write may be, and takes the first answer. Resets ask through it too.

**Test.** `TestHolesAreFoundBesideReplicasThatHang` fails without the fix. Its first version passed even so, since the hung replica answered an empty question once its time was up.
The tester's script now has no failure in 199 writes, and its slowest question takes 0.1 s.

**Cost.** A look that takes over 120 ms is made by up to three replicas. A write over a million gaps still succeeded at the first try, in 6.8 s on a busy machine.
