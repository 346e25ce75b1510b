# A total under another name became a machine, and a host named like one stopped the import

**Found by** an outside test of [the fix for rows of totals](import-guesses.md).

**Showed as.** Rows of `GrandTotal` doubled a complete sum. `start_time load` over `2024-01-31 14:30 1 234` gave 234. Hosts called `AVG-SERVER` or `Max` stopped the import, and could only be loaded one by one.

**Cause.** Lists of words alone decided, in both directions.

**Fix.**

- The first 32 changes of each machine's value are compared with the others of its file at those times. Sums or means stop the import, under any name. That takes three different values, so 4, 4 and 8 cores pass, and `wn3` beside `wn1` is never a total.
- A doubtful name is a machine if most of its figures cannot be what the name says. Mere inequality does not do: `all` may be a weighted mean, or count machines that the file lacks. `--machine-name all=all` settles the rest.
- A header is not pushed off the time if a split number explains the extra field in every one of the first rows, unless the name that would move heads a measurement.

**Cost.** One more pass over the first rows. A machine that truly is the sum of the others, such as a rack's meter, needs the flag.

**Still open.** A subtotal called `Ayr` has the same bytes as a machine. Trying every subset of the machines would match by chance.

**Tests.** `TestFiguresTellATotalFromAMachine` and `TestAValueWithASpaceIsNotCutInTwo` failed without the fix. `TestOpenATotalOfOtherMachinesPassesForOne` is expected to fail.
