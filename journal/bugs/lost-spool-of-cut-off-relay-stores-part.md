# A spool that is lost before it has reached the archive leaves part of a sum (open for an undeclared source)

**Found by** a tester of the fixes to the relay and the restore. f8b9c46 has it too. For a source that was declared beforehand,
[a later fix](new-relay-drops-backlog-of-declared-sum.md) brought it back.

**Shows as.** A first relay without a link takes one of two series of ten scrapes, and loses its spool. The next stores the other as a complete 4 for 8.

**Cause.** The next relay took an archive with no reading and no `feeder` for proof that no spool was lost. A relay without a link leaves neither,
and that of f8b9c46 names no feeder.

**Fix.** That later fix is undone, since a wrong figure that is called complete is worse than a hole. A relay that has not declared the
source begins with the first scrape that has every series heard in its first minute. The story `a spool that is lost without a link leaves
no half of a declared sum` failed before, and the tester's script passes.

**Cost.** The hole in a first relay's backlog is back, if the source was declared beforehand. No rule gets both right. In another history there was
no first relay, and the series began with the eleventh scrape. The second relay gets the same requests, the archive is the same, and 4 is true.

**What stays open.** If nobody has declared the source, the relay still takes itself to be the first, and the script in e2e/known shows that. To doubt this too
would leave a hole in the first backlog of every sum whose series come and go, with default settings and no fault. This takes a relay that never had a link, and a lost disk.

**Considered, not tried.** Doubting only series that begin within some minutes of the first. That narrows both faults and ends neither.
