# A client that was never told trusts a removed node's key

| | history |
|---|---|
| wrong | Node n4 is removed. Somebody keeps its `node.pem`, and gets a new client to connect there |
| plain | n4 is still a member, and the client connects to it |

**The bytes.** The client has the same `ca.pem`, token and address. The other end has the same key, and can send all that n4 would have sent. The removal is known only to nodes that the client never reaches.

**Tried.** Running agents, relays and Go clients hear of a removal with their next reply from a real node. By reading: a list on the client's disk helps only those that were told. Certificates that last a day shorten the time,
and stop a cluster whose CA key is kept offline. Asking a second node fails with two kept keys, stops clients that have one address, and is beyond Prometheus, Grafana and `curl`.

**What ends it.** Deleting the removed node's `node.pem`, or `lacuna init --change-ca`, which gives every client new bytes.

**Shown by** `TestKnownIssueOfUntoldClientsThatTrustARemovedKey`.

**A second reader** agrees. Whoever has the key can replay a member's whole side of the exchange, and the client has no other input than its clock. A shorter life for certificates narrows the time, and does not close it.
