# A copy left out a machine that had come from another site

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** History from before the first term got neither a source nor a tail. The total was a complete 10 for 30.

**Cause.** The plan saw only the terms at `--site`.

**Fix.** It sees all terms of a name. Time before the machine came to the site becomes the machine `NAME@TIME`, or stays with `NAME@SITE` if an earlier copy has made that.

**Tests.** `TestAllThatACopySeesIsCovered`, in `came-from-another-site`.
