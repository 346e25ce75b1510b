# An exporter with nothing selected stopped its sender

**Found by** a test of the relay's new record and clock, before their release (`unselected-exporter-stops-relay`).

**Showed as.** 503 for the whole sender, beside targets that stamp their own samples.

**Cause.** Their scrapes are never whole, and counted against the room for an hour.

**Fix.** Gatherings of an exporter that has given no wanted series and no whole scrape are spare.

**Test.** `an exporter that is always short, and has nothing selected, holds up no other`, in `TestEvidence`.
