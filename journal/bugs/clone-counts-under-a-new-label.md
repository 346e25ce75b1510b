# Clone counts under a new label

**Found by** the seeded world, with seed 931587. It fails at a3e1e79a too.

**Showed as.** An agent gets another `--label` while a clone with a copy of its spool feeds its name. A reading of the clone can count under that label.

**Cause.** The agent has met no conflict yet, so it begins a term for the name, and the clone wins that term's first slot.

**What failed.** Two tries, both undone.

1. The clone retracts what it has had saved since the dispute, as it gives way. Four of eight schedules still failed.
2. The agent retracts a slot that it loses just after a change of its labels. Two of nine still failed, and it would hide a saved reading of the clone.

**Fix** (`spool/newcomer.go`). Both had restarted, so both held their first reading back for one period, and raced. An agent that may be a clone now holds its readings back for three periods of a term that it has not asked for. The original then wins the name.

**What was left.** If the original had no link for all that time, the clone kept the name, with the label: a complete 52 for 2. So did a clone that had no link at first,
or that started in the new term with an older copy of the spool.

**Second fix** (`spool/overruled.go`). To put the labels back afterwards would have needed the original to know the clone's. But the clone knows enough at the time: its predecessor has a stand-in,
and the name has a term whose site or labels its own flags do not explain. It now holds its readings from that term on, with no time limit. It takes another name once the name has somebody else's readings.
If the stand-in is retired instead, the readings count in that term. Where the stand-in itself has the new labels, a spare name is the tail under the clone's own.

**Cost.** A listing does not say who began a term. So a label that an administrator gives to a replaced machine holds its readings too, until the stand-in is retired, and the log says so.
To mark an agent's terms in `feeder` was considered, and not built: the rival overwrites that field, and a container names no kernel.

**Test.** `TestACloneDoesNotCountUnderItsOriginalsNewLabel`, of whose nine stories seven fail without the second fix, and the list of this name.
