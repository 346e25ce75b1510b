# A disk that was lost during a replacement stopped its shards

**Found by** an outside test of the cluster under faults at 0db567d4.

**Showed as.** One of four nodes was being replaced, and another lost its disk just after a seat had moved. Up to six shards
gave 503 for good, with a message about a reboot that had not happened.

**Cause.** The new holder's fence had ended the exclusion on which the emptied replica could have started. That one then
needed the new holder's copy, which a disk gives beside a loss only if it is proved to be current. A new holder that passes
over the former had no proof.

**Fix.** It has one if neither peer knew an earlier life of it, and one of them served. With the former holder excluded, it
cannot have served unknown to them, so it lacks nothing that its seat has saved. Taking any learner's copy for proved was
rejected: a holder that is put back on its disk from before the move looks just the same.

**Test.** `TestNewHolderGivesAnEmptiedPeerACopyUnlessItMayHaveServed`. The model of the protocol has no proofs, so only the
simulations and the argument above cover the rule.
