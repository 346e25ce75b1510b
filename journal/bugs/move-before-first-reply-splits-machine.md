# Move before first reply splits machine

**Found by** the seeded world, with seed 931082. It fails at a3e1e79a too.

**Showed as.** An agent is stopped before the reply to its first declaration, and started with another `--site`. It becomes `NAME@SITE`. `NAME` stays a tail at the first site until you retire it.

**Cause.** The spool moves only a machine whose listing it has seen.

**Fix** (`hasDeclared`). It also moves one that it has declared itself: the machine has a single open term at the spool's former site, and its feeder has run on this agent's hardware. A relay has noted before its request that the stream was not listed.
A site that was only mistyped leaves neither trace on another machine of that name.

**Test.** The list of this name, and `relay-moves-before-its-first-reply.list`. Seeds 9100011 and 9200443 met it again.
