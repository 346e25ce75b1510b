# One node's wrong clock moved "now"

**Found by** a tester of clients and connectors at f8b9c46.

**Showed as.** A node whose clock was an hour behind gave that hour's state from `/v1/now`, exact, with an age of 43 s.

**Cause.** Questions read the system's clock, while writes and expiry use the steady time.

**Fix.** Every relative time in a question goes by `Keeper.Now`. While the steady time is in doubt, that is the node's own clock, as before: most clocks then
disagree with the steady time, and refusing would stop all questions about the present after each long power cut.

**Test.** `TestOneWrongClockDoesNotMoveNow`. It timed out while the availability report still read the node's clock.
