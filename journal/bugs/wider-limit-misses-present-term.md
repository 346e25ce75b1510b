# Limits and intervals did not follow the agent

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`wider-limit-misses-present-term`,
`dropped-maximum-still-bounds`, `agent-keeps-imported-interval`, `import/agent-keeps-imported-interval`,
`operator/agent-undoes-narrowed-limit`).

**Showed as.** A hole had the bounds 0 to 8 while 20 jobs ran, after the maximum was left out, or was raised while a term was
planned. A restart with unchanged flags undid an administrator's narrower limit. An agent kept the interval of an import, so
`missing` was too low.

**Cause.** The spool compared its flags with the latest term, widened whenever they were greater, and did nothing for a flag or a
pace that was absent.

**Fix.** Each source stores the limits that it was last given, from when they hold, and up to which term they were declared
(`spool/limits.go`). A limit that has grown or gone is widened in every term from then on; one that has not leaves later terms
alone. The agent and `Producer.Declare` shorten a listed interval to their own pace.

**Test.** `a limit that is no longer given is lifted`, `a wider limit reaches the present term`, `a limit that an administrator
has narrowed stands` and `an interval that an earlier feeder left is shortened`, in the agent's `TestTerms`. They failed before.

**Cost and limits.** A flag that was already dropped under an earlier release is not noticed: that spool no longer knows of it.
