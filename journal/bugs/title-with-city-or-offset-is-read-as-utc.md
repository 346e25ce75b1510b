# Sixteen more comments that named a zone passed

**Found by** an outside test of this round's mends to copy and import. It was in no release.

**Showed as.** A complete 1 for 50, under `Houston` or `All dates are +02:00.`.

**Cause.** The second list of suspects was not whole either. None can be.

**Fix.** Any signed number, any letter that is not Latin, and any word with a capital asks for the zone, unless it is a known common word or follows `by` or `with`. The suspects remain for words in lower case.

**Test.** `TestOnlyALineThatMayNameAZoneStopsAnImport`.
