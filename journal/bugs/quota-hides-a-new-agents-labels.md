# A new agent was declared with labels under which it had taken nothing

**Found by** the world's stricter checker, just after labels got terms from their first slot.

**Showed as.** An agent got a label before its first reading, while a quota kept it out. A total by that label was complete without some
of its readings, and after a restore `machines admit` failed.

**Cause.** Its first spell was empty. The machine was declared with that, and the second had to begin where the first term did.

**Fix.** A source that has not been declared drops a first spell that has no slot.

**Test.** The world's list of this name failed before, and so did `admit-fails-after-a-quota-and-a-restore`.
