# One replica bounded holes by a limit that was known to be broken

Also `limit-holds-again-at-one-replica` (K16).

**Found by** outside tests of requests and of the engine at f8b9c46. The project had noted it by reading.

**Showed as.** Values of 1,000, with a limit of 64, were saved in the oldest day just as it expired, while one replica was away. Its peers
gave an infinite upper bound. When it returned, it gave 64, until the leader's next round of collecting such values.

**Cause.** The leader collects before it moves the horizon, and writes go on in between. A pull compares only the holes after the horizon.

**Fix.** A replica already keeps expired days while the inventory does not cover their values. It now also adds the least and the greatest of
those readings to every pull. They are ordinary facts, so no message changes, and an earlier program takes them too.

**Not chosen.** Closing the day to writes before a last collection leaves the writes that are under way. Refusing pulls until the inventory has the values
would make a return depend on a leader.

**Cost.** A pull looks up each source in the inventory, and reads the expired days of those with values that it does not cover.

**Test.** `TestAPullBringsExpiredValuesThatAreStillNeeded`. With the plain `Give`, the other replica's extremes stay 8.
