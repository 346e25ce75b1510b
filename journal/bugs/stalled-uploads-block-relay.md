# Sixteen stalled uploads blocked a relay for a minute

**Found by** a tester of the operator's tools at f8b9c46 (`t3/stalled-uploads-block-relay`).

**Showed as.** Another request was answered after 57 s.

**Cause.** Each held a turn until the read timeout.

**Fix.** An upload that stalls for 5 s gets 503.

**Test.** `TestAnUploadThatStallsGivesUpItsTurn`. It failed before.

**Cost and limits.** One that trickles still has its minute.
