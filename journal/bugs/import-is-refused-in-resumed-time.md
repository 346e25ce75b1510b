# An import was refused between a stream's seam and its term's

**Found by** an outside test of streams that resume before their term. It was in no release.

**Showed as.** The rows lay "after the end".

**Cause.** The importer knew only the term's beginning.

**Fix.** It goes by the stream's, and so does a replacement.

**Test.** `a stream that resumes before its term`, in `TestAMachineHasASourceFromItsFirstRowOn`.
