# The unnamed machine had a relay's default label

**Found by** an outside test of the mends for changed labels.

**Showed as.** With `--label pool=general --pass-label pool`, another pool was a complete 3 for 8.

**Cause.** `unnamed@SITE` was declared with the default, though it stands for machines with any value.

**Fix.** It is declared without the passed labels.

**Test.** `TestTheUnnamedMachineHasNoValueForAPassedLabel`.
