# A full disk stopped a relay whose link was up

**Found by** a test of the clients at 0db567d4.

**Showed as.** 503 until the disk had room, where scrapes came in several requests each. Nothing was lost.

**Cause.** The requests of open scrapes filled the one MiB that the spool's log can use again, and those that would free them no longer fitted.

**Fix.** A relay takes a 64th of `--spool-size` from the disk at its start, as files that the log draws on and gives back. A file that is deleted for room would go to whatever has filled the disk.

**Test.** `TestALogGrowsByItsReserveOnAFullDisk`.
