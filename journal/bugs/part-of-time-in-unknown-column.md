# A part of the time in an unknown column was ignored

Scripts: `milliseconds-column-ignored`, `dotted-clock-column-ignored`. **Found by** a review of what the importer's fixes had left.

**Showed as.** With `time,ms,value`, readings were stored 750 ms early. With `date,klo,value` and `08.00.00`, they were stored at midnight.

**Cause.** A clock was known only by its colons or by a few headings, and nothing looked for a part finer than the time had.

**Fix.** Once the value's column is known, the columns that are left are searched. Beside a date alone, one that could be a clock in any
spelling stops the import, unless it could as well be plain figures. So does a column of whole numbers that is headed by a unit of time alone,
beside times that lack that part.

**Test.** `TestAColumnThatMayHoldPartOfTheTimeStopsTheImport` failed in all ten of its cases that must stop.

**Tried, and cost.** The check cannot stand with the other parts of the time, which are found before the value: `time,host,ms` would stop at its own
values. `min` is no unit here, for the sake of `min,max`. A daily `14.30` under an unknown heading is a figure for all that the file shows.

The same change ends three false stops that a tester of the earlier fixes had noted: an address, a version or a sentence that begins with a
digit was a rival to the value's column, and a heading `START` passed for a zone. `TestAddressesRemarksAndPlainHeadingsNeedNoFlag` failed without it.
