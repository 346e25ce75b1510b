# An unknown value hid a move from the copy

**Found by** an outside test of this round's mends to copy and import.

**Showed as.** A complete 20 for 10.

**Cause.** Whole scrapes were compared, and NaN equals nothing.

**Fix.** The samples that both have are compared by name.

**Test.** `move-with-an-unknown-value-and-fewer-metrics`.
