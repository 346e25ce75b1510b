# Past stalls slowed the next election

**Found by:** A tester of the fixes to the cluster.

**How it showed:** A follower was frozen six times, and was well again when the leader was killed. Declarations were refused for 17 s.

**Cause:** The stalls had lengthened its time-out, and until that ran out it believed in the dead leader and gave no vote.

**Fix:** A follower goes back to the least time-out if its leader refuses connections or falls silent, and nothing had been slow in the 2 s
before. If something had, it keeps its time-out, but forgets a leader that has been silent for 2 s once another voter asks for votes.

**Tests:** `TestOldStallsDoNotDelayTheSuccessorOfADeadLeader`, `TestOldStallsDoNotDelayTheSuccessorOfASilentLeader` and
`TestAVoterThatIsStillSlowHoldsUpNoElection` failed without their parts. With the leader frozen instead of killed, the script's declaration took
1.6 s, and 3.4 s if the leader froze just after the last stall.

**Notes:** The first repair covered only refused connections, since silence is also how a starved leader looks. But starvation shows in the
moments before the silence too. If every follower has just been slow, they still wait for their time-outs.
