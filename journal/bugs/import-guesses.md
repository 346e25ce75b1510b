# The importer guessed a zone, half a number and a machine

**Found by** an outside test of the import at a3e1e79a.

**Showed as** wrong complete figures, with exit status 0. Rows without an offset among rows with `+02:00` were read as UTC. `1 234` between spaces was 234. `Cluster total` became a machine. 0db567d4 has all three.

**Cause.** Only the text around the rows counted as naming a zone. To fit a header to longer rows, its names were pushed right, even `time` off the time. Only bare words marked a total.

**Fix.**

- A time with another offset than UTC's counts like a remark that may name a zone. The first try did that for the whole file, which refused a joined file whose second table has a column of zones. So it goes by table.
- A name that heads the time is never pushed off it, so such a file is refused. The same mistake before a last column of free text, where `1 234` was 1, is refused too.
- A name is a total if each word of it is understood or is an earlier row's machine, and one is a word such as `total`. Any other phrase with such a word stops the import, since `Memory total` may be a source. Names like `sum-01` stay machines.

**Tests.** The three in `guesses_test.go`, which failed without the fix.

**Cost.** A machine called `all`, `avg` or `Max` needs `--where`. A total under a name that has none of those words, such as `Ayr`, looks just like a machine.
