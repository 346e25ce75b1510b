# Clone counts under a new label

**Found by** the seeded world, with seed 931587. It fails at a3e1e79a too.

**Showed as.** An agent gets another `--label` while a clone with a copy of its spool feeds its name. A reading of the clone can count under that label.

**Cause.** The agent has met no conflict yet, so it begins a term for the name, and the clone wins that term's first slot.

**What failed.** Two tries, both undone.

1. The clone retracts what it has had saved since the dispute, as it gives way. Four of eight schedules still failed.
2. The agent retracts a slot that it loses just after a change of its labels. Two of nine still failed, and it would hide a saved reading of the clone.

**Fix** (`spool/newcomer.go`). Both had restarted, so both held their first reading back for one period, and raced. An agent that may be a clone now holds its readings back for three periods of a term that it has not asked for. The original then wins the name.

**Open.** If the original has no link for all that time, the clone keeps the name, with the label. Until the original is back, that looks just like a machine that got a label and was then replaced.
Afterwards it does not, but the original would have to put the name's former labels back, and give the clone's readings a stand-in. That was not built.

**Test.** `TestACloneDoesNotWinTheTermOfItsOriginalsNewLabel`, and the list of this name. `TestOpenACloneKeepsTheLabelOfAnOriginalThatIsCutOff` is expected to fail.
