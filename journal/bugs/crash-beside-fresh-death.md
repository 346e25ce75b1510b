# A crash soon after a peer's crash stopped their shards

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** One node was killed, and another two seconds later. The second restarted on its sound disk, and everything got
503 until an operator acted.

**Cause:** A start needs both peers unless one is fenced out, and that took 30 s.

**Fix:** A peer that has not said that it is stopping, and whose address refuses connections, is fenced out after 0.75 s. A
survivor that is stopped in the next 30 s resigns, as it did when its own stop caused the fence-out.

**Tests:** `TestCrashSoonAfterAPeersCrash` and `TestCrashedPeerReturnsBesideOneThatStoppedJustAfter` failed with the two parts
taken out.

**Notes:** This only narrows the window. A machine that loses power refuses nothing, and keeps the 30 s. Starting from one peer
without a fence-out would let an old disk hide what it saved with the dead node. The cost: with three nodes, if two crash in turn
and the first returns, `--trust-disk` no longer lets it in; the second must return, if need be on an empty disk.
