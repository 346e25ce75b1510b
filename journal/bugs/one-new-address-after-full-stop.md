# Members were not found at new addresses

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** `one-new-address-after-full-stop` and `replacement-at-new-address-deadlocks`: no node got ready.
`rejoin-at-new-address-unreachable` and `thirty-third-address-is-ignored`: the others dialed an old address for ever.
`returned-node-never-registers`: they dialed that of a stand-in.

**Cause:** Only a leader records an address, and electing one took the vote of the node that had moved. `--peers` overrode the
inventory unless a short list said that the address was old. A node registered only by the ledger that it started with.

**Fix:** A greeting gives the caller's address. A link that gets no answer tries the recorded address, unless the member is a
founder that never moved, and then the announced one. A node registers again whenever a revision has another address or zone for
it.

**Tests:** `TestAnAddressChangesWithoutALeader`, `TestANodeMovesMoreOftenThanTheInventoryRemembers`,
`TestARemovedFounderRejoinsAtAnotherAddress` and `TestANodeThatReturnsAfterItsStandInRegistersAgain` failed with the fixes taken
out.

**Notes:** The first try took addresses only from callers that named a cluster. A replacement on an empty disk names none when it
dials, so its script still failed. Trying the recorded address for every member was rejected: it would go round a proxy that
`--peers` names on purpose. A copy still dials only its `--peers` and those that call it.
