# Ticks were taken for nanoseconds

**Found by** a tester of clients and connectors at 3c7cd51.

**Showed as.** Times in .NET's ticks were stored in 1990, and those of Windows in 1974.

**Cause.** Every number of 18 digits was Unix nanoseconds.

**Fix.** A number that, as either kind of ticks, lies between 1970 and 2070 is refused.

**Test.** `TestTicksAreNoNanoseconds`. It fails without the fix.

**Cost.** Nanoseconds of 1973 to 1974, and of 1989 to 1990, must be written in another unit.
