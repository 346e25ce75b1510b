# A Producer called saved readings refused

**Found by** a tester of [the fix for a hold that is longer again](producer-stays-tails-after-hold-is-restored.md), which opened the way to it.

**Showed as.** A short hold was made longer during an outage. All 60 readings were stored, but `Close` gave a `conflict`, and 10 counted as refused.

**Cause.** A run over a seam is refused for one term, and saved in the other. The producer gave new numbers to all of it from that term on, and so to saved readings.

**Fix** (`shortenHold`). A refused run is sent again with its numbers, one reading to a run. Only a reading that is refused alone gets an epoch of its own. The script then counts 60 as saved.

**Test.** `TestARunOverAShortHoldIsRenumberedOnlyWhereItWasRefused` failed before.

**Cost.** The readings of such a run are sent three times, not twice. A refusal that named its term's end would save that, but takes a new field.
