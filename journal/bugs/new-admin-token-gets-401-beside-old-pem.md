# A node with the old node.pem gave the wrong remedy for a new admin token

**Found by** a tester of [the 503 for a new admin token](new-admin-token-is-unknown-at-first.md). f8b9c46 has the 401 too. No release had the sentence in the manual.

**How it showed.** The new `node.pem` had reached both followers, and not the leader. The manual promised 503, but the leader gave 401, "ask an administrator to run lacuna token create",
to the only administrator.

**Cause.** A node knows the inventory's tokens and the one in its own file. The manual's sentence overlooked that.

**Fix.** The 401 also names the other remedy: give every node the new `node.pem`. The manual says which nodes give which status, and that the file goes to every node.

**The status stays 401,** so the tester's script, which demands 503, still fails as written. A node with the old file sees the same request for a new admin token and for a wrong one.
With 503 for both, every client with a wrong token would retry without end. Asking all peers about each unknown token would help only once one of them has the file, and would let any stranger
cause those calls. Neither was built.

**Test.** `TestIdentify` demands that the refusal names the file, and failed before.
