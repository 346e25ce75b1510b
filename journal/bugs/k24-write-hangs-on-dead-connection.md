# A write waited for the keep-alive on a dead connection

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`k24-write-hangs-on-dead-connection`).

**Showed as.** A connection died without a word under a write, while new ones worked. The next reading was saved after 60 s.

**Cause.** A node got no second attempt while one was in flight, and that one was given up only if the node ignored probes too.

**Fix.** A producer's request that has no reply after 10 s, plus a second for each 8 kB, is sent again on a new connection, with
twice the time (`client/stuck.go`).

**Test.** `TestAWriteLeavesADeadConnection`, which failed before.

**Cost and limits.** My first version gave every write 10 s. Two older tests showed that this duplicates a backlog which a node
holds back on purpose, so a backlog or a large write gets 90 s.
