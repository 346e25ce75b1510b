# A removed node could pose as a member

**Found by** the project itself.

**Showed as.** After a plain `lacuna init`, whoever kept the `node.pem` of a removed node was let in under the name of any
member.

**Cause.** All nodes showed the same certificate, and nothing else told them apart.

**Fix.** Each node draws a secret into its data folder, and signs each connection's TLS keying material with it. The
inventory records the public half, from the fourth set of features on. Once a node has left with the shared key, a member
must show that signature too.

**Test.** `TestASharedKeyAloneIsNoMembersOnceANodeHasLeftWithIt`.

**Tried, and cost.** Refusing the removal until all nodes have keys of their own would have held up the removal of a dead
node. Now a member that loses its disk after a removal needs such a key, since it sends the same bytes as an impostor.
So does one whose secret is damaged, or whose disk is from before the upgrade. Its refusal said to hand out "the node.pem that this makes",
but that command makes two, and the shared one does not help. It now names the file: `TestAMemberWithADamagedSecretReturnsByTheStepThatItNames`.
