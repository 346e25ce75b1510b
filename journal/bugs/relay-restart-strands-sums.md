# A restart of the relay stranded the sums that were settling

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-restart-strands-sums`).

**Showed as.** 60 acknowledged sums were never saved, since their machine sent nothing more.

**Cause.** The list of sources that wait for time to pass was only in memory.

**Fix.** The relay builds it from the spool at its start.

**Test.** `sums that wait outlast a restart`, in the relay's `TestStories`. It failed before.
