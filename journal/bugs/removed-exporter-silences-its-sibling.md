# An exporter took the name of its retired sibling

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** None of its scrapes counted again.

**Cause.** Targets were numbered by the order of the flags.

**Fix.** An exporter gets the name that the spool has for its job and instance, and a new source the one that the listing has. A source stores the caller's name beside the archive's.

**Test.** `an exporter goes on when its sibling is retired`, in `TestChangesLeaveNoTotalWrong`. It failed before.
