# Readings did not name a token's sites

**Found by** outside tests of tokens and of expressions at f8b9c46.

**Showed as.** With a token for one of two sites, `/v1/readings` said `complete` without `sites`, and `lacuna readings` gave
no note (`readings-do-not-name-sites`, `readings-hide-token-limit`). `/v1/machines` and `/api/v1/series` gave an empty list
for another site by name.

**Cause.** The reply had no such field, and only native questions checked the sites that a match names.

**Fix.** Both encodings carry `sites`, and the command notes them. In the binary one they follow the totals, where released
clients stop reading. Every selection checks named sites. A listing allows a site at which one of the caller's own machines
had a term, since its producer needs that.

**Test.** `TestATokenForSomeSitesIsToldSoInEveryWayOfReading`. It fails without the fix.

**Tried, and cost.** A listing has no field for the sites, so `lacuna machines` still gives no note.
