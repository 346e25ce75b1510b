# An admission failed at a term without a slot

**Found by** the seeded world, with seed 930522 in another order of goroutines.

**Showed as.** `lacuna machines admit` left a machine out with a conflict, each time.

**Cause.** An ended term took a stream only while a later one's readings waited. By the time that a term without a slot had its turn, none did.

**Fix.** The command gives each earlier term the stream's history.

**Test.** `TestAStreamIsAdmittedThroughATermThatHasNoSlot`, which fails without the fix.
