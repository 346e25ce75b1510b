# An import saw only one site's terms

**Found by** an outside test of imports at 0db567d4.

**Showed as.** Also `import-refuses-moved-machines-other-site` and `import-skips-rows-before-move-without-hole`. A new metric of a machine that had moved got no source in its other term, so totals there were a complete 10 for 30. The other site's file was then refused.

**Cause.** The importer listed the terms at `--site`.

**Fix.** The check after planning goes through all terms of a name, and a stream that any term has keeps its start.

**Tests.** `TestAMachineHasASourceFromItsFirstRowOn`, in "a new metric before a move" and the two after it.
