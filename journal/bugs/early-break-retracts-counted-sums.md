# A first spool retracted counted sums

**Found by** a test of the relay's new record and clock, before their release (`early-break-retracts-counted-sums`).

**Showed as.** All 20 sums before a break were retracted.

**Cause.** A series that began in the spool's first 30 s put them in doubt, whatever their counts had shown.

**Fix.** It does not if its target was counted all along.

**Test.** `a series that begins in a spool's first seconds retracts no counted sum`, in `TestEvidence`.
