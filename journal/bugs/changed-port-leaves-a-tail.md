# An exporter that changed its port before a copy's range left a tail

**Found by** a test of the mends to the copy, at 7526294f.

**Showed as.** Bounds of 30 to 130 for a complete 30. A changed spelling of the host stopped the copy.

**Cause.** The survey of the whole past took the old address for a target that is silent.

**Fix.** One that ended before the range is left out, if another of its job began then under a like name.

**Test.** The story `port-and-name-changed-before-the-range`.
