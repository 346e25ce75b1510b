# A backlog left a silent machine's tail standing

**Found by** seeds 9100770, 9200658 and 9200746 of the seeded world.

**Showed as** a hole of a minute or more beside readings that had all come. A relay got a new metric while its sender was stalled, or its spool was full.

**Cause.** [The tail of a silent machine](silent-target-keeps-old-selectors.md) ends at the machine's next reading. But the spool ended it as soon as the relay had touched any of the machine's sources, and at the present if it found no reading.
A relay touches them before it has a reading, and an end never moves back.

**Fix.** The tail stays open until a source has said something about its time, and ends no later than that. The transaction that brings such news has it ended.

**The first fix was short.** A backlog from before the new flags begins a term, which fixed the open tail's end. Such a scrape shows that the flags have reached the machine, so the tail now ends empty before that term.

**What stays.** With a full spool and several queues or twins, the tail can still end late. We have not traced that: see `open/full-spool-leaves-a-silent-tail.list`.

**Test.** The list of this name, and `earlier-backlog-leaves-a-silent-tail.list`.
