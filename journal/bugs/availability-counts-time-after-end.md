# Availability counted the time after a machine's end

**Found by** an outside test of availability at f8b9c46.

**How it showed.** A machine with hourly readings was on for all its four hours, and was retired. The report said on for 82%, and off for the rest.

**Cause.** A hold runs past its source's end, so the shares were of the time up to the end of the last possible hold.

**Fix.** The report's question has the replicas cut each level at its source's end, and the shares are of the time in service.
That is a new flag at the end of the request, so the old divisor stays until the second set of features is on.

**Test.** `TestAvailabilityIsAShareOfTheTimeInService` got 72% without the fix. It also has a machine that ended just before the range.
The truth in `TestReportsAndCalendarsAgainstTheTruth` had the same divisor, which is why it passed. It counts only the time in service.
