# A new relay leaves out the early sums of a backlog (open)

**Found by** a tester of the fixes to producers (`new-relay-drops-backlog-of-declared-sum`). f8b9c46 stored them.

**Showed as.** A machine was declared beforehand. A first relay got an hour's backlog of a sum in which one series began after 50
minutes, and 300 of 354 sums were a hole.

**Cause.** A relay that did not declare a source cannot tell that no lost spool has taken parts of it. So it begins with the first scrape
that has every series heard in its first minute.

**Why it is open.** The proposed fix counts only series whose first sample lies within a minute of the first one's. But a sender's
queues can be further apart than that in a backlog, so after a lost spool a part of a sum would be stored as complete. I judged this
by reading, and did not try it. A hole is the lesser fault. docs/relay.md states the cost.
