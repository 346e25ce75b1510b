# A Go program with its own transport sent its token to a removed node

**Found by** a review of the fix for proxies, at 63b5a04f.

**Showed as.** With `Config.Transport` of its own, or with `Proxy` set on ours, a client that had heard of a removal still sent requests to the holder of that key.

**Cause.** The check was in our dial, which such a transport never calls. We had only put a warning in a comment, after looking for a hook in `crypto/tls` alone.

**Fix.** The check has left the dial. `net/http` shows each request its connection before it writes, through `httptrace`, and there we close one that has a revoked certificate.
That also covers a connection that was open before the news came.

**Test.** `TestAProgramsOwnTransportSendsNothingToARemovedNode` failed in both cases before.

**Cost.** Each request has one more hook and one look into a map. A program that makes its own handshakes still chooses its own CAs.
