# A new sum had no tail in the terms before its first

**Found by** the seeded world, with seed 920599. Its shrunk list had shown another bug, and a reviewer played the whole one again.

**Showed as.** 0 to 64 for 101.75. A relay got a sum while one machine's samples were lost, and was restarted before a whole scrape came.

**Cause.** The machine's stream was first declared in the next term, and was then found to be due from earlier. Only time in which it had run got a tail before a term.

**Fix.** Before a stream's first term, time that was due gets one too.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
