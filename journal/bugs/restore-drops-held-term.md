# A restore left out parts of a source's life

Also `restore-reopens-closed-waiting`; and `own-listing-refused-by-restore`, which an outside test of limits on requests found.

**Found by** a tester of the operator's tools, at f8b9c46.

**Showed as.** A term that ended at the new cluster's horizon was left out, although its last reading is held beyond it, so a level was complete and too low. Waiting time
that had been closed was a tail again. A machine with a period of a week and a recent retraction was refused with all its readings.

**Cause.** The restore dropped a term by its end, and began a source at its origin. A listing rounds a retraction out to whole slots, and a declaration refused that as the future.

**Fix.** A term is kept until its last hold has expired, a source begins where its readings wait, and a span may end with the slot in which its limit lies.

**Left.** A time that rounding moves past the year 9999, or to just below 1e10, is still refused.

**Tests.** `TestATermThatIsHeldBeyondTheHorizonIsRestored`, `TestClosedWaitingTimeStaysClosed` and `TestARetractionInALongSlotRestores`. Each fails without the fix.
Two of the scripts were run as copies that vouch after the restore.
