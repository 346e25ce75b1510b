# A restart hid a stream's lost first samples

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** A complete 5 for 8.

**Cause.** A short scrape was stored only once it had settled.

**Fix.** An exporter's first is stored at once.

**Test.** `lost first samples show, though their counts are late and the relay is restarted at once`, in `TestOnsets`.
