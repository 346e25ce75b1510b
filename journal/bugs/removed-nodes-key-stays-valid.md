# A removed node's key stays valid (open)

**Found by** the project itself, when it [chose one key for all nodes](../credentials.md).

**How it shows.** A node is removed. Another, with a new name and an empty folder, is let in with the `node.pem` that the removed one had.

**Cause.** All nodes share that file, and peers check only its CA and a fixed name.

**No fix was built.** It takes a certificate for each node, with a way to enrol and to revoke them, which is a feature. [Changing the CA](../changing-the-ca.md) shuts the old key out.

**Test.** The script of this name is expected to fail.
