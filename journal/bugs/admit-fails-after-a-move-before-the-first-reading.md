# A move before the first reading could not be admitted

**Found by** the seeded world.

**Showed as.** An agent got another site between its declaration and its first reading. Every `lacuna machines admit` then failed.

**Cause.** The second term had to begin where the first did, and the archive refused that.

**Fix.** A first term that has ended as it began may be followed at once.

**Test.** `TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken`, "labels that change before the first reading leave the first term empty". The world has the list of this name, and `move-before-the-first-reading-gets-a-stand-in`.
