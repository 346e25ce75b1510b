# A relay's new labels left a hole where they began

**Found by** the seeded world.

**Showed as.** One slot stayed unknown, though every reading was stored.

**Cause.** The term began between two readings of the machine's other sources, which knew of no seam there. And those chose different first slots, so one could save a reading beyond the end that another then asked for.

**Fix.** A machine's sources share one first slot. Each closes its epoch there with a mark, and goes on in a new one.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
