# A revoked token was still answered

Also `revoked-token-counts-machines`, `revoked-admin-reads-without-quorum` (K42) and `revoked-token-streams-on`.

**Found by** an outside test of tokens and of requests at nodes that are behind, at f8b9c46.

**Showed as.** A node that had missed a revocation gave the token the time, expressions without selectors, and refusals that count
machines. It gave a revoked `admin.token` its status, metrics and labels. At any node, a reply that was taken slowly went on after the
revocation, with readings written since.

**Cause.** Reads relied on their barrier to learn of revocations, and each route without one had to ask for the lease itself. Errors never
did, and the token that `node.pem` names was exempt. The token was checked once, before the reply's first byte.

**Fix.** Every read with a token needs the lease before it begins, in one place, and nobody is exempt. The token is checked again before
each piece of the reply. Without a quorum, `lacuna status` prints what `/v1/ready` says at each node in `--url`.

**Cost.** A node that has been idle for two seconds makes one round of probes before a read. A node without a quorum gives its metrics to no token.

**Tests.** `TestACutOffNodeShowsARevokedTokenNothing`, `TestAReplyIsBrokenOffWhenItsTokenIsRevoked` and
`TestStatusWithoutAQuorumTellsWhatEachNodeWaitsFor`. All fail without the fix. The first used to expect 200 for `admin.token`.
