# A restart made a table of sar's seem to begin again

**Found by** a tester of imports at 9fe1344d.

**Showed as.** A report that began at 00:00, and went on at 00:00 after a restart at 23:55, was refused.

**Cause.** Since 9fe1344d, a header with the report's first time of day marks a repeated table.

**Fix.** The table goes on if a restart later than its last row comes between. A first try forgot the restart at any row, and so still refused the second activity of a real report.

**Test.** `TestSarsTableGoesOnAfterARestart`. It fails without the fix.

**Cost.** A report that ends with a restart, and is repeated without its title, looks the same and is read so.
