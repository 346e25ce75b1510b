# A restarted relay forgot when its labels had changed

**Found by** the world's stricter checker, just after labels got terms from their first slot.

**Showed as.** A backlog from after the change counted under the old label, and was complete.

**Cause.** The flags were dated by the opening of the spool, and a sum whose first samples waited was described only from the next slot.

**Fix.** The spool stores since when it has had its site and labels. A new source is described from its first slot after that.

**Test.** The world's list of this name failed before.
