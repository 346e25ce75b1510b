# Silent peers were asked again

**Found by** an outside test of the storm changes at b27b227. It was a regression of adb37fe.

**Showed as.** A question 2.5 s after both peers froze got its 503 after 7 s instead of 1.6, and with `partial=true` its reply after 10 s.

**Cause.** A peer that had been heard in the 3 s before the question counted as heard for the whole of it.

**Fix.** Before each new try, it must have been heard in the last 3 s (`query/fanout.go`). The script then took 1.6 s, three times.

**Test.** `TestReplicasThatFellSilentAreNotAskedAgain` fails with the old rule.

**Tried.** At a node that loses 30% of its packets, 53 to 215 of 1,806 questions failed with this rule, and I guessed that it was to blame. Keeping the old rule for lossy links gave 87 to 323,
and the program before the fix 276, so I took that out again. In no run did one fail while the node said that it was ready.

**Cost.** None was measured. A partial question whose tries all fail while the peers are heard can still take 3 s more than the 9 s of its tries, to refresh the inventory.
