# Two spellings of a machine made two sums

**Found by** an outside test of the relay at d8c128c0.

**Showed as.** A complete 5 for 8 under `--alike same`.

**Cause.** The relay added up each spelling alone, and only the spool joined them, into one stream.

**Fix.** The relay gives all spellings the first that it has had.

**Test.** `two spellings of one machine make one sum`, in `TestEvidence`.
