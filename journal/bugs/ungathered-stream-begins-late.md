# A plain stream whose first samples were lost seemed to begin later

**Found by** the author of the relay's record of scrapes.

**Showed as.** A complete total without the machine, though its `up` and count had come.

**Cause.** Only exporters of a sum or `--series` were held against their counts.

**Fix.** The samples of other exporters are counted too, in memory and without their series. Only the time of the first short scrape is stored.

**Test.** `TestAStreamOfAnExporterThatIsNotGatheredBeginsWithItsFirstScrape` and `TestOnsets`.
