# A machine returned under its last labels

**Found by** an outside test of the mends for changed labels.

**Showed as.** A retired machine ran again without a link, under one label and then another. All counted under the second.

**Cause.** A return dropped all spells, and took the present flags.

**Fix.** The machine returns as it was at its first reading. The later spells then get their places.

**Test.** `TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken`, "a machine returns under the labels that it had then".
