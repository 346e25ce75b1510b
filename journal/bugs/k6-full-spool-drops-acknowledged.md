# A relay's full spool dropped samples that it had acknowledged

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`k6-full-spool-drops-acknowledged`).

**Showed as.** With a small spool and no link, 710 of 1,000 samples got 204 and were never saved.

**Cause.** The spool dropped its oldest readings for the relay as it does for the agent.

**Fix.** The relay answers 503 while the spool is full, so the sender keeps the samples. Entries that wait for an administrator
may never leave, so they get half of the spool; beyond that the oldest are dropped, and their time stays a hole.

**Test.** `a full spool refuses samples, and loses none`, in the relay's `TestStories`. It failed before. `samples that wait for
an administrator keep no others out` guards the share.

**Cost and limits.** The request that fills the spool is taken whole, so it may exceed its size by that much. An agent has nobody
to refuse, and still drops its oldest. Damage still loses what it touches.

The share for waiting entries was [removed later](../last-wrong-totals.md#a-flood-in-a-relays-spool), since it lost acknowledged samples too.
