# A replacement beside an unrelated void left no tail

**Found by** an outside test of imports at 0db567d4.

**Showed as.** A new metric got only a replacement, so the total after its last row was a complete 10 for 30. A replacement also took rows after its stream's end.

**Cause.** Any void of the machine made the rows a replacement, and a replacement knew only its term's end.

**Fix.** The check after planning declares the metric too. Rows after the stream's end stop the import.

**Tests.** `TestAMachineHasASourceFromItsFirstRowOn`, in "a replacement of nothing, beside a void".
