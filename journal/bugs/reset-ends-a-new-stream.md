# A reset ended a stream that was declared at the same moment

**Found by** the seeded world at 63b5a04f, with seed 940571.

**Showed as.** A complete total lacked a machine. Its relay had listed it, a reset began a term, and the relay then declared a new sum in the terms that it had seen.

**Cause.** A new stream goes on into later terms if its sender has not seen its term end. The catalog tells that from the version in which the term was last changed, and a reset did not note that.

**Fix.** It does. So a take-back that was planned before a reset must be planned again, as after any other change.

**Tests.** `TestAStreamWhoseSenderHasNotSeenAResetGoesOnAfterIt`, and the list of this name in `internal/lab/chaos/testdata`.
