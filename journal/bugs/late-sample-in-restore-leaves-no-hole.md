# A late sample during a restore left no hole

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** A scrape of 43 was a complete 3.

**Cause.** The relay took a hole for final, which its own kept readings then filled.

**Fix.** After a sign of a loss, no hole is final until an audit has found nothing.

**Test.** `a late sample retracts a reading that is only kept`, in `TestASpoolSendsAgainWhatAnArchiveHasLost`. It failed before.
