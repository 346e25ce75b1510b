# A new stream hid a reset from a restore

**Found by** a tester of restores at 46e8341a.

**Showed as.** A machine got another stream after a reset. With the older backup restored first and the alias retired, the dropped reading counted in a complete answer.

**Cause.** A reset's term was known by having just the streams of the term before.

**Fix.** Only the streams that both terms have are compared (`backup/reset.go`).

**Test.** `TestALaterStreamHidesNoReset` failed before.

**Cost.** A term that only added a stream [passed for a reset's](added-stream-passes-for-reset.md), which is mended.
