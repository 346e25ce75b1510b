# A write token's wider limit or shorter interval could not be taken back

Also `write-token-shortens-interval-for-good`. **Found by** an outside test of limits and tokens at f8b9c46.

**How it showed.** A token widened a limit of 64 to a million. After its revocation, a past hole's upper bound stayed at 500,004 for 36. A count of 12 stayed at 119.

**Cause.** Within a term, each of these fields moved only one way.

**Fix.** With `take_back`, the limits, outliers, interval, given-up time and former hold that the entry gives replace the declared ones (`inventory/takeback.go`).

**Test.** `TestAnAdministratorTakesBackLimitsAndIntervals` failed before. Both scripts tried `backdate` alone, so they were rerun as copies that add `take_back` and `seen`.

**Weighed.** `backdate` alone must not narrow. Imports, spools with an administrator's token and the restore of f8b9c46 all send it, with whatever limits and
interval they know, and would undo true corrections. A stored value beyond the narrower limit breaks it, as usual. For expired values the administrator's word is all there is.
