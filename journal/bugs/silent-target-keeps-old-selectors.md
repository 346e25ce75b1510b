# A silent target keeps its old selectors

**Found by** an outside test of producers at a3e1e79a.

**Showed as** a complete 1 that became a complete 2. A sender was cut off while the relay got a new selector, metric or limit.

**Cause.** New flags reach a target only with its next scrape.

**What failed.** Two tries, both undone. The relay declared a target anew if it was still silent a hold after a start. Outside tests broke that in plain use:

1. With guessed sources, it [gave retired targets tails](retired-target-gets-new-tail.md), and [fought with another relay](former-relay-drives-machine-from-its-name.md).
2. Without those, and after asking the archive for later readings, it still fought with a relay that took the target up later. And a retired target with a new `--label` got a refused term, which made every question about the site a 422.

A silent target may be cut off, retired or moved, and to touch its source makes the spool act as its live feeder.

**Fix** (`spool/silent.go`). The spool dates each `--series` and `--metric`. A machine that is still silent two intervals after a start gets an open tail, `target/silent-machine/uncounted/…`, with what the newer flags could give. None of its sources is touched, and no term is asked for.
The tail ends at the machine's next reading, whoever sends that, or where its sources are retired. A backlog leaves it empty.

**Rejected.** A stand-in machine, which a question for the machine's name would miss. Widening the silent target for questions alone, which does nothing for a machine with only streams.

**Limits.** For those two intervals, totals lack the machine. A term that somebody else begins meanwhile fixes the tail's end, so that time stays unknown. The flags of the first start after an upgrade have no date.

**Test.** `TestASilentMachineMayHaveWhatNewFlagsGive`, and `TestTheTailOfASilentMachineEnds` for what broke the earlier tries.
