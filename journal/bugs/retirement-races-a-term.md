# A stream outlived its retirement

**Found by** a fresh seed of the world at 0db567d4.

**Showed as.** The command said "Retired", and the stream stayed a tail.

**Cause.** The agent began a term between the listing and the declaration of the command, which ended the stream in the term before.

**Fix.** The command lists the machine again, and ends the stream in any term that has carried it over.

**Test.** The world's `retirement-races-a-term.list` failed before. The window is a few milliseconds, and I did not try it on real programs.
