# Clone counts under a new label

**Found by** the seeded world, with seed 931587. It fails at a3e1e79a too.

**Showed as.** An agent gets another `--label` while a clone with a copy of its spool feeds its name. A reading of the clone can count under that label.

**Cause.** The agent has met no conflict yet, so it begins a term for the name, and the clone wins that term's first slot.

**Fix.** Two tries, both undone.

1. The clone retracts what it has had saved since the dispute, as it gives way. Four of eight schedules still failed.
2. The agent retracts a slot that it loses just after a change of its labels. Two of nine still failed, and it would hide a saved reading of the clone.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
