# A term that added a stream passed for a reset's

**Found by** a tester of restores at 15bab840, who also wrote the fix. A regression of [this fix](new-stream-hides-reset-oldest-first.md), and in no release.

**Showed as.** A term that only added a stream began between two backups. The older was restored, the producer wrote on, and the newer split the machine. Readings from after the newer backup were retracted, up to ten minutes after the older.

**Cause.** Only the streams that both terms have were compared, so the term seemed to change nothing.

**Fix.** A term that has a new stream from its very beginning is no reset's. A stream that starts later is still ignored (`backup/reset.go`).

**Test.** `TestATermThatAddsAStreamIsNoReset` failed before. `TestALaterStreamHidesNoReset` guards the other side.

**Cost.** [A stream that is backdated to just the beginning of a reset's term](backdated-stream-hides-reset.md) hides that reset again.
