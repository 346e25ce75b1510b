# The relay sent readings ahead of their retraction

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-sends-what-it-has-retracted`).

**Showed as.** While declarations were slow, 31 of 196 answers called retracted time complete.

**Cause.** Nothing held entries back for a retraction or a shorter interval.

**Fix.** Entries of an epoch that reaches into such a span wait until the archive has accepted it, and all of a source's wait for
a shorter interval.

**Test.** `TestNothingIsSentOfTimeThatIsBeingRetracted`. It failed before.

**Cost and limits.** An inquiry cannot hold its reading back, since the archive must have that reading to answer it. Its slot is
complete for that long.
