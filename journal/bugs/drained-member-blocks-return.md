# A drained member blocked the return of a replica

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** Of four nodes one was drained. One was frozen while another stopped, and the shards stayed stopped when it
carried on.

**Cause:** The drained node counted as a witness, so the stopping replica did not resign. But it had no vote, so no pardon could
be recorded.

**Fix:** Only nodes that are active or hold a replica count as witnesses. A drained node votes while no active one can make up
three.

**Tests:** `TestADrainedNodeIsNoWitnessButVotesInNeed` failed with the vote taken out.
