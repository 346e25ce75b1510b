# A removed node could pose as the archive

**Found by** the project itself.

**Showed as.** An agent keeps a removed node's address in its `--url`. Whoever kept that machine and its key got the agent's token, and could acknowledge its readings.

**Cause.** Only nodes knew of revocations.

**Fix.** Each reply to a token names the revoked certificates, and the Go client refuses those in the handshake from then on. The shared certificate is named once no member shows it.
`lacuna node remove` names the step that protects all other clients.

**Test.** `TestAClientThatHasHeardOfARemovalSendsNothingToThatKey`.

**Cost.** After removals, each reply has about 15 bytes more for each. A thief whom a client meets first can name the true nodes as revoked, until that client restarts. It has the token by then anyway.

**Open.** `TestKnownIssueOfUntoldClientsThatTrustARemovedKey`. A client that has only `ca.pem`, and meets only the thief, gets the same bytes as before the removal. We weighed three ways round that, and built none:

| way | why not |
|---|---|
| Certificates that last hours | Something must sign them all the time. If nodes do, the removed one has that key too. Anything else is a new service whose failure stops all clients |
| A fresh signature of a second node in each handshake | A node that is alone could no longer say why it is not ready. Grafana and Prometheus would not check it |
| A list of revocations in `ca.pem` | It must be handed to every client, which is the costly step of a change of the CA too. That change protects every program, and a shared key as well |
