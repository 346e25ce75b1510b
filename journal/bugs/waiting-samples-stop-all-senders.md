# Samples that waited for an administrator stopped all senders

**Found by** the developers, before the fourth version.

**Showed as.** 503 for every request, once a backlog under a write token or a target over its quota had filled the spool.

**Cause.** The limit did not tell readings that stay from those that leave at once.

**Fix.** Only requests that may add to those which stay get 503. That still holds up all else in them. No fix is known for that: a request is taken or refused whole, the archive may not take the samples, and the spool has a size.

**Test.** `TestSamplesThatWaitForAnAdministratorHoldUpNoOthers`, whose last check is expected to fail.
