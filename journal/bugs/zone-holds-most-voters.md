# One zone held three of five votes

**Found by:** A tester of the core at f8b9c46.

**How it showed:** With zones a, a, a, b and c, the loss of zone a stopped all declarations.

**Cause:** Five active nodes made five voters, whatever their zones.

**Fix:** With three zones or more, there are five voters only if no zone needs more than two.

**Tests:** `TestNoZoneGetsMostVotesIfThreeVotersAvoidIt` failed with the fix taken out.
