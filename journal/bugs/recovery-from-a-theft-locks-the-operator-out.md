# The manual's recovery from a theft left the thief as the only administrator

**Found by** following the manual's procedures on real processes.

**Showed as.** The steps were to change the CA, and then to revoke every older token. The first of those in the list is the operator's own. It could be revoked, since the
thief had made another admin token. The next command, which was to revoke the thief's, got 401.

**Cause.** A change of the CA keeps `admin.token`.

**Fix.** The manual has the operator replace that token first, and revoke the older ones with the new. `TestRecoveringFromATheftWhileServing` failed with the old steps.
