# A new spool ignored the labels of its flags

**Found by** an audit of the known bugs at 0db567d4.

**Showed as.** A total of 11 was a complete 3.

**Cause.** A spool compared its flags only with its own earlier ones.

**Fix.** Its first [spell](../spool-remembers.md) adds those labels to the listed ones. An agent that has declared a stand-in first waits a step and a half for another's reading, and after one, until it has won the name.

**Test.** `a new spool gives the labels of its flags, and leaves the others`, in `TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken`. It failed before.
