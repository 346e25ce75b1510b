# A comment of sar's dropped the rows after it

**Found by** a tester of imports at 9fe1344d.

**Showed as.** In locales whose times end in both PM and the zone, all rows after a comment of `sar -C` were left out, with exit 0. Two columns cut from `sar` were refused at `09:05:00,RESTART`.

**Cause.** 9fe1344d allowed an event only one word between its time and `COM`. So the comment passed for another table's header.

**Fix.** The zone may follow too. A time of day with `RESTART` and no figure is an event.

**Test.** `TestRowsAfterSarsEventsAreKept`. It fails without the fix.

**Cost.** None known.
