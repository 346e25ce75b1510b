# A removed exporter left no tail

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** A complete 0 for the removed one, and a tail for good for the one that stayed.

**Cause.** The second [took the name of the first](removed-exporter-silences-its-sibling.md), and a term changed its labels.

**Fix.** The same.

**Test.** `an exporter that is left out stays a tail, and takes its name back`, in `TestChangesLeaveNoTotalWrong`. It failed before.
