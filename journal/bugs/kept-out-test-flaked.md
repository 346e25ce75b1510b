# The test of a node that is kept out failed now and then

**Found by:** A run of all tests with the race detector, on a loaded machine.

**How it showed:** `TestANodeWithARevisionThatTheVotersLostIsKeptOut` gave up waiting for "has forked", after the node had logged that
it dropped the lost changes.

**Cause:** The test was wrong since a74d4f0. Its node held no readings of the lost machine, so it rightly left the dead branch. The
test passed only if it saw the refusals in the moment before that. With a pause of two seconds there, it failed with the same message.

**Fix:** The node holds a source of the lost machine. The test waits until it has looked at its replicas, lets it try to leave once
more, and then expects the same refusals. `TestANodeDropsALostDeclarationUnlessItHasItsReadings` has the other case.
