# With --date, a month between sar's titles passed for a day

**Found by** a tester of imports at 9fe1344d.

**Showed as.** Reports of 10/01/25 and 11/01/25 were stored on 1 and 2 October. Two days with titles such as `14. 03. 2025` were refused.

**Cause.** The first spelling that put two titles a day apart was taken, whatever `--date` and `--date-order` said. Only the first word of a title's date was read.

**Fix.** The titles are read in the ways that agree with those flags, and all of those must agree. The whole date is read, whatever stands between its three numbers.

**Test.** `TestTitlesAreReadInTheOrderOfTheStatedDate`. It fails without the fix.

**Cost.** Several reports that begin on a date such as 10/10 can need `--date-order`.
