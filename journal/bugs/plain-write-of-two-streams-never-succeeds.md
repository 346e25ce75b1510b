# A write without a hold got 503 for ever

Scripts: `plain-write-of-two-streams-never-succeeds`, `released-agent-stops` and `released-relay-stops-for-all-machines`.
**Found by** a tester of c6320b7, which caused it.

**How it showed.** Under a shortened hold, a write without a hold that had two metrics of one machine, or one metric in two terms, got
`machine "m" is declared twice` at every try. f8b9c46's agent, restarted with a shorter period, delivered nothing more, and its relay stopped for all machines.

**Cause.** The node declared `unaware` with one entry for each source, and a declaration may name a machine once. Every test had one metric, and
the tests' inventory skipped the validation that the real one makes.

**Fix.** One entry for each machine (`ingest/unaware.go`). The inventory files its spans in the terms of their time.

**Test.** `TestAWriteWithoutAHoldIsSavedForSeveralStreamsAndTerms` failed before. The tests' inventory now validates.
On processes, f8b9c46's agent with four metrics and its relay with three went through a shortened hold, a further term and a paused node. Both went on
delivering, the relay lost no sample, and the bounds held the truth.
