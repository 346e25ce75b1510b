# The first sum of two exporters with different offsets had one part

**Found by** a tester of clients and connectors at f8b9c46 (`t2/lead: first sum of two exporters`).

**Showed as.** Found by reading; the test below then showed the lone part standing as complete.

**Cause.** A new series was excused for all time before its first sample, also for the scrape just before it.

**Fix.** A series of a new target counts from a sum of the same sender that lies less than an interval before it, which is
retracted if it was stored.

**Test.** `exporters that are scraped at different times give no sum`, in the relay's `TestStories`. It failed before.
