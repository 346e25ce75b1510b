# The unnamed machine counted as one, without labels

**Found by** the developers, while they mended its limits.

**Showed as** a count of at most 1 for three series. A total by a label was complete without them.

**Cause.** A stream's tail hides the readings of one machine with known labels.

**Fix.** For questions, each stream of `unnamed@SITE` is a target, whose tail hides any number of series with any labels. That holds for what earlier relays declare too. A test of that fix found that it still had its relay's `--label`, which a passed label can overrule. Questions now ignore those.

**Tried and dropped.** Refusing such questions would let one site stop all sites' alerts. Letting the target read its stream's facts kept `machines close` working, but a reading under that name then passed for an empty scrape.

**Cost.** The metric takes the ways of series until that machine has expired, so a misspelt label is a warning and no error. Its tail cannot be closed, only retired or voided.

**Test.** `TestTheUnnamedMachineStandsForAnyNumberWithAnyLabels`, which fails without the fix.
