# A new target hid a change of labels

**Found by** the world's stricter checker, just after labels got terms from their first slot.

**Showed as.** Without a link, an agent got an exporter and then another label. All its readings since counted under the old one.

**Cause.** Both starts fell into one millisecond, so the spells of the machine's sources had no order, and the older could come last.

**Fix.** Of spells that were noted at once, that of the present flags is the last.

**Test.** The world's list of this name failed before.
