# Late counts hid a stream's lost first samples

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** A complete 5 for 8.

**Cause.** Until a count had come, only two scrapes of an exporter were remembered.

**Fix.** The first and the latest 31 are.

**Test.** `lost first samples show, though their counts are late and the relay is restarted at once`, in `TestOnsets`.
