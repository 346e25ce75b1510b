# An agent beside another feeder counted its machine twice

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`agent-and-relay-count-twice`,
`agent-in-container-counts-twice`).

**Showed as.** A relay fed n1, and n1's agent started: 16 for 8, complete, from `n1` and `n1@SITE-xxxxxx`. A second agent in a
network namespace did the same.

**Cause.** An agent that lost a dispute took its rival for another machine, unless an abstract socket showed a twin. Those belong
to a network namespace, and no other kind of feeder has one.

**Fix.** Doubt is the default, and gives a `maybe_double`. An agent declares a hash of its boot id and one of its epochs as its
machine's `feeder`, once a fact of that epoch is saved. A rival is another machine only if that names another kernel, and that
very epoch has had a reading since this agent started (`spool/feeder.go`). The epoch keeps a stale word from vouching for a relay
that has taken over.

**Test.** `an agent beside a relay is no other machine`, `nor is one beside an agent on its own kernel` and `nor beside a relay
that has taken over from an agent`, in `TestNamesAndStarts`. They failed before.

**Cost and limits.** One more change of the inventory for each boot or new epoch of an agent, and a new field in it, kept once the
second set of features is on. A clone of a machine whose agent is of an earlier release waits for `machines admit`. For a container
with a boot id of its own, see [its entry](container-with-own-boot-id-counts-twice.md). I considered deriving the readings' phase from the
boot id, which needs no new field, but a relay's samples can look the same.
