# A stop after rivals left one shard out

**Found by** a tester of resigning voters. f8b9c46 has it too.

**Showed as.** Of three nodes, one was frozen, two producers sent different values for one reading, and a second node was stopped 7 s into the freeze.
The first carried on. The shard with the rivals gave 503 until the stopped node was back, and so did every declaration.

**Cause.** Rivals fence a silent peer out after 3 s. A stopping replica resigned only if nobody was excluded yet, or for a recent crash.

**Fix** (`protocol/exclusion.go`). Consent about a peer that holds the others up counts as early too, so a stop within the first 30 s of the absence resigns.
That includes a peer whose disk is full or hangs. A peer that has said it is stopping is left out, so that stops in turn behave as before.

**Why it is safe.** No rule is new, only an occasion. The model lets a survivor resign after any firm exclusion, and passes unchanged. With a counter
put in for one run, the 300 usual seeds resigned six times on the new occasion. Those and 1,000 more pass.

**Test.** `TestPausedPeerReturnsBesideOneThatStoppedAfterRivals` failed before.

**The tester's script** then got its write and its declaration, but 503 for its query in two of three runs. It asks once, as soon as one shard takes a write, while
others are still returning. Without rivals, the unchanged program gave that 503 in two of three runs too. A copy that lets the query share the write's 40 s passed three
times, with the answer about 0.1 s after the write at most. Before the fix, no write passed in 40 s.

**Cost.** That of [any resignation](stop-beside-frozen-node-blocks-declarations.md), in these cases too. The case of a full disk was not run on processes.
