# Unsent readings counted at the next site

**Found by** an outside test of clients and connectors at a3e1e79a.

**Showed as.** A machine that could not move took another name, and its unsent readings with it. Of three sites before the first link, the second one's readings counted at the third.

**Cause.** Nothing marked the readings from before the first spell. A new machine was declared from its last site's time, and its later spells were compared with flags that had never been applied.

**Fix.** Those readings get a spell at their site, and so a stand-in, which waits for a token that may declare it. A new machine begins with its first spell, so each gets a term. Kept readings of the old name no longer give the new one a hole.

**Test.** `TestReadingsCountAtTheSiteWhereTheyWereTaken`.
