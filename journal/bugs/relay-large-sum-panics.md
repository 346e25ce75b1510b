# A sum of over 4,096 series made the relay panic

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-large-sum-panics`).

**Showed as.** A request with a sample of one more series and its stale marker broke the connection at every try.

**Cause.** The place -1 was used as an index. A panic also left the sources before it changed in memory.

**Fix.** The place is tested, and an update is rolled back in a `defer`.

**Test.** `a series beyond the limit may leave`, in the relay's `TestStories`, and `TestAPanicLeavesNothingOfItsUpdate`. They
failed before.
