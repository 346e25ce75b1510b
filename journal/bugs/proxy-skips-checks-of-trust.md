# Behind a proxy, a client sent its token to a removed node, and kept its first CA

**Found by** reading the fix for removed keys, and then run at a3e1e79a.

**Showed as.** With `HTTPS_PROXY` set, a client that had heard of a removal still sent requests, with its token, to the holder of that key. It only disbelieved the replies.
After a change of the CA, it refused the new certificates and trusted the old ones until it was restarted.

**Cause.** Both checks are in the client's own dial. Behind a proxy, `net/http` does not call that, and makes the handshake itself.

**Fix.** The dial opens the tunnel, through an HTTP, HTTPS or SOCKS proxy, so there is one handshake for all connections. Producers behind a proxy now also wait in a node's queue of handshakes.

**Test.** `TestAProxyChangesNothingOfWhomAClientTrusts` failed on all three counts before. A real agent behind a proxy saved none of 12 readings after a change of the CA, and now saves all.

**Weighed.** `VerifyConnection` gets no context, so it cannot tell which client dials. It can use renewed CAs only with `InsecureSkipVerify`, and then it is not told an IP address to check.
A Go program that sets the transport's `Proxy` itself gets the handshake of `net/http`, as with any transport of its own: see [that bug](own-transport-reaches-removed-node.md).

**A regression.** A tester found that `HTTPS_PROXY=tcp://HOST:PORT` then failed, since every unknown scheme was taken for SOCKS. As in `net/http`, it is plain HTTP again. The same test failed on it.
