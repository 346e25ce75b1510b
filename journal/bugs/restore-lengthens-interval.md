# An older backup lengthened an interval

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** An answer said that up to 12 readings were missing, and 60 came.

**Cause.** A listing leaves out an interval of one period, so the older backup's passed for the first.

**Fix.** If the earlier of two backups has an interval and the later none, it was shortened to the period. Listing it would not have mended the backups that exist.

**Tests.** `TestAnIntervalThatWasShortenedToThePeriodStaysShort`, in both orders.
