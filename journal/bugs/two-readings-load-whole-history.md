# A run of two readings loaded all that lay between them

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A write of 121 bytes, with the first and the last time of a source of 259 million readings, killed each node
that the client tried.

**Cause.** To compare a run with what is stored, the check loaded every reading from its first time to its last.

**Fix.** If the span has over 64 slots for each reading of the run, and 4,096 more, the check counts first. A count above
that is the conflict, and nothing is read.

**Test.** `TestAShortRunIsNotComparedWithAllThatItSpans`. It fails without the fix.
