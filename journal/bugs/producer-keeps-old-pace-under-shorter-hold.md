# A producer kept its pace under a hold shorter than its period

**Found by** a tester of the clients.

**Showed as.** A Go program sampled 8 every 3 s. After `machines change --period 1s --hold 1s`, every total was a complete 2.667.

**Cause.** The `Source` took up the hold and kept its period, so readings in consecutive slots of that period stayed in one epoch. A source
without a known hold, or with `TrustSkips`, stated a hold that no node refuses.

**Fix.** A source states at least its period. While the hold is shorter than that, each reading begins an epoch at its own time, a lost one
leaves a tail, and `Idle` claims nothing of the last reading's slot (`client/hold.go`).

**Test.** `TestUnderAHoldShorterThanItsPeriodAProducerClaimsNoPause` failed before.

**Cost.** An epoch and a tail for each reading, until the program is started again with the new period, or [the hold is longer again](producer-stays-tails-after-hold-is-restored.md).
