# The second target of a machine lost its first scrapes with a new label

**Found by** the random test of passed labels.

**Showed as** a hole, and a scrape or two set aside, whenever a label of two jobs changed.

**Cause.** A target can resume only in the latest term. The first target's term began after the second's first new scrape.

**Fix.** Exporters whose labels have changed alike follow together.

**Test.** `TestTwoTargetsOfAMachineChangeALabelWithoutAHole`.
