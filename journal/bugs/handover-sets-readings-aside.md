# A handover between a stream and a series sets readings aside

**Found by** the seeded world, in one of 30 seeds.

**Showed as.** The readings from the change of flags until the new term are stored, but count in no answer. Their time is a hole.

**Cause.** A target can resume before its term, but a metric changes hands only at the term's seam.

**Fix.** None yet. The stream would have to begin, or end, where the target resumes.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
