# A copy understated missing

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** An answer said that at most 61 readings were missing, and a second copy added 240.

**Cause.** The copy declared `--interval`, though the old archive had been faster.

**Fix.** Each window shortens the interval of a source that it finds at a faster pace, before it writes.

**Tests.** `TestAllThatACopySeesIsCovered`, in `faster-than-the-interval`.
