# Two passed labels leave a level unknown (open)

**Found by** an outside test of the mends for passed labels.

**Showed as.** Each machine got two terms within one interval. Every reading was stored, but the total was 51 to 89 for 56.

**Cause.** A source cannot see the reading that an earlier term holds over, so its level is unknown from any seam to its next sample. That is as old as terms.

**Fix.** None for that. I first blamed the marks, and a source now closes its epoch at two seams between two readings. The answer stayed the same.

**Test.** `TestOpenALevelIsUnknownFromASeamToTheNextSample`.
