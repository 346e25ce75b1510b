# A mistyped site stranded readings

**Found by** an outside test of clients and connectors at a3e1e79a.

**Showed as.** The readings were never saved, and left no hole.

**Cause.** They got a stand-in at the mistyped site, which the token could not declare.

**Fix.** The spool notes that its token is refused for its site. If the site then changes, and not the token, the readings belong to the new one. In any other case a new machine is declared from its first reading at any site, so that time is a hole.

**Test.** `TestReadingsCountAtTheSiteWhereTheyWereTaken`.

Our first version kept that note until a listing succeeded. An outside test gave the refused site a good token but no link, and its readings then counted at the next site. A restart or a lost link now ends the note.

A machine that really was at the refused site, and left before it got a token, looks the same. With a write token, a new one's readings still wait to be admitted.
