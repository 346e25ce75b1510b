# A key that was removed during an upgrade still admitted nodes

**Found by** the project itself, and shown by an outside audit of the known issues at 0db567d4.

**Showed as.** A dead node was removed so that the upgrade from 4ed53717 could end. A stranger then joined with its
`node.pem`.

**Cause.** Before the third set of features, the inventory has no place to record a removal.

**Fix.** At the switch, a cluster in which any seat has ever moved takes the shared key for one that has left. Doing so in
every cluster would have cost those that never lost a member a step by hand.

**Test.** `TestARemovalBeforeKeysWereRecordedStillRevokesTheSharedOne`.
