# A stand-in lacked the metrics that were added in its time

**Found by** an outside test of clients and connectors at a3e1e79a. Seed 930522 of the world, and seed 61 of the agent's own random test, showed it too.

**Showed as.** A total by the stand-in's label was complete without the machine.

**Cause.** A stand-in had the streams of the listed term.

**Fix.** After each declaration, whatever a source has had in a stand-in's time gets another one. A new stream no longer gives a second stand-in to time that has one.

**Test.** `TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken`, which fails without the fix.

Added series are a tail there, and their samples are set aside.
