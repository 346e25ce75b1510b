# A lost term was refused, because its target no longer left out a stream's metric

**Found by** random lists of handovers for the seeded world.

**Showed as.** After a restore, `lacuna machines apply --backdate lost-terms.json` failed with "would count twice", so the readings went on waiting.

**Cause.** The archive finds what a target leaves out from the streams of its own term. This target had resumed and ended before that term began, so it met only the earlier term's.

**Fix** (`streamAsListed`). Such a target is declared again with what it left out.

**Test.** The list of this name in `internal/lab/chaos/testdata` failed without it.
