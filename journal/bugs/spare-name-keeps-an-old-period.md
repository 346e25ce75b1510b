# A spare name kept an old period

**Found by** the seeded world, with seed 932367.

**Showed as.** For one slot, a complete total had a machine twice, and lacked its clone.

**Cause.** The spare name came from one dispute. The period then halved, and a second dispute was lost. The spool looked for a change of period only since that one. So a reading under the spare name stood for two slots, and the second also had the machine's reading under its own name.

**Fix.** It looks from the spare name's beginning, and takes a fresh name if the period has changed.

**Test.** The list of this name in `internal/lab/chaos/testdata`, which fails without the fix.
