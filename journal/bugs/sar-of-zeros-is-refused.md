# A column of zeros left the date of sar's title open

**Found by** a tester of imports at 9fe1344d.

**Showed as.** A report of the day before was refused as ambiguous for `%nice`, though `%user` was stored.

**Cause.** 9fe1344d let a zero's date lie a year ahead, as in a sheet. That reached the date of a title too.

**Fix.** Only a row's own date may lie ahead.

**Test.** `TestSarsTitleIsNeverToCome`. It fails without the fix.

**Cost.** None known.
