# A relay's second dispute came to the name that was retired

**Found by** a tester of clients and connectors at f8b9c46 (`t2/relay-second-dispute-reuses-retired-name`).

**Showed as.** Every sample was dropped as the old double's.

**Cause.** The relay kept its suffix.

**Fix.** It forgets the suffix when a double is retired.

**Test.** `a second dispute does not come to the name that was retired`, in `TestNamesAndStarts`. It failed before.
