# A second copy ignored a changed label

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** A `--pass-label` changed between two parts. The total for the old value was a complete 30 for 10.

**Cause.** Labels were compared only with a machine's first term, and only for the time before that.

**Fix.** Each stretch of equal labels is compared with each term. The copy begins a term where the archive allows one, and sets the time apart otherwise.

**Tests.** `TestAllThatACopySeesIsCovered`, in `label-changes-between-copies`, `wrong-label-is-mended`.
