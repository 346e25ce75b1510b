# Suggesting a name had no bound on its work

**Found by** an outside reading of the code at f8b9c46.

**Showed as.** Not run on a node. A mistyped metric or label was compared with every declared one, outside the scheduler: up
to 6 billion pairs of bytes for 100,000 long names.

**Cause.** Each comparison takes the product of the two lengths.

**Fix.** The search stops after 8 million pairs, which is some 20,000 names of a usual length.

**Test.** `TestOnlySoManyLongNamesAreCompared`. It fails without the fix.
