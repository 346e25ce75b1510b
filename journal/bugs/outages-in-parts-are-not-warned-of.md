# Outages that add up to a day hold expiry back, and nothing says so

**Found by** an outside test of the cluster at d48dd04, by reading. The sum of outages is unreleased, so f8b9c46 lacks it.

**Shows as.** After an outage of 20 hours that expiry has made up, and another of 5, the archive keeps 5 hours more for good. `lacuna status` was silent, though the manual says that it tells.

**Cause.** The warning had its own copy of the rule for a lasting lag, which did not count what had been made up.

**Fix.** Both ask `State.LagLasts`. The warning gives whole hours, so a lag of under an hour is not mentioned.

**Test.** `TestOutagesThatAddUpToADayAreWarnedOf` fails without it. It starts nodes from such a record; the real program would need 20 hours of running to get there, and was not tried.
