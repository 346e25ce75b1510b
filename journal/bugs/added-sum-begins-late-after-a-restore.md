# A stream whose readings waited seemed off at a seam

**Found by** the seeded world.

**Showed as.** A sum was added under a write token. For one slot after the next seam it counted as 0, so bounds of 0 to 32 missed a truth of 38.

**Cause.** It was not the spool's fault, as we had thought twice. The stream's start fell on the seam, so `Reader.Blind` took it for new there, and allowed for no reading that is held over from the term before. But readings waited before that start.

**Fix.** Readings that wait count towards a stream's age there.

**Test.** The list of that name in `internal/lab/chaos/testdata`.
