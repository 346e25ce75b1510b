# A reversed replacement blocked a retirement

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** A machine could not be retired at its last reading, so its total stayed incomplete.

**Cause.** No term could end before any of its streams.

**Fix.** It may end before a replacement that no standing void names.

**Tests.** `TestAReversedReplacementHoldsUpNoRetirement`.
