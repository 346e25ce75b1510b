# A change was reported as refused, and took effect

Also `token-create-repeated-after-503`.

**Found by** an outside test of requests that change the inventory, at f8b9c46.

**Showed as.** Two nodes died as a retention of 2d was sent. The reply said that the inventory "cannot change", and the history was
deleted when they returned. After a like 503, the client repeated `token create`, and was refused for the token that it had made itself.

**Cause.** A commit whose outcome was unknown ended in the same error as a request that no leader had taken.

**Fix.** The node notes whether any attempt may have reached Raft's log, and then says `unknown_outcome`. So does a failure after the commit.
The status stays 503, which programs already answer by sending again, but is 504 for a token, where that is wrong. The Go client says the same of any
administrator's change that ends without a verdict, and keeps that code for any call, whatever later attempts fail with (`TestALaterFailureDoesNotHideAnUnknownOutcome`). Before a shorter retention, the leader commits an empty change, so one that has already lost its
majority leaves nothing behind that deletes.

**Limit.** Nodes can still die between those two commits. Any protocol has a last step, and the reply then says that the outcome is unknown.

**Cost.** One more commit for a shorter retention.

**Tests.** `TestANodeWithoutAMajorityLeavesNoShorteningBehind` and `TestAChangeThatMayYetBeCommittedIsNotRefused`. Both fail without the fix.
