# A spool that is lost before it has reached the archive leaves part of a sum (open)

**Found by** a tester of the fixes to the relay and the restore. f8b9c46 has it too. For a source that was declared beforehand, [a later fix](new-relay-drops-backlog-of-declared-sum.md) brought it back.

**Shows as.** A first relay without a link takes one of two series of ten scrapes, and loses its spool. The next stores the other as a complete 4 for 8.

**Why no fix exists.** In another history there was no first relay, and the series began with the eleventh scrape. The second relay gets the same requests, the archive
is the same, and 4 is true. To doubt both is what dropped 300 of 354 sums from a first relay's backlog, in plain use. That was worse than this, which takes two faults, so that fix stays.
