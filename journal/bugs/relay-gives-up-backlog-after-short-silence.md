# A short silence lost half a backlog

**Found by** an outside test of limits at 0db567d4 (`relay-gives-up-backlog-after-short-silence`).

**Showed as.** 491 of 960 scrapes, though all 401 requests got 204.

**Cause.** Open scrapes were set aside when they took too much room, and the sender was never held back.

**Fix.** Requests that would begin later scrapes get 503. Those for earlier ones get in.

**Test.** `a queue that is far ahead is held back, and the others get in`, in `TestEvidence`.
