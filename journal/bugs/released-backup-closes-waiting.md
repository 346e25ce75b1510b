# A restore closed time that was open

Also `released-backup-closes-waiting-api` and `waiting-and-longer-period-closes-holes`.

**Found by** a tester of the fixes to backup and restore, at 70716c4. Both came with the fix in [restore-drops-held-term](restore-drops-held-term.md).

**Showed as.** After a restore of a backup by f8b9c46, the time in which readings waited was complete with nothing in it, and the
readings were refused once admitted. In a backup by the new program, the outage of a term became a pause, if the stream had
waited before its start and a later term had a longer period.

**Cause.** A restore takes all of a source's life that is neither a run nor a hole for a pause, and the earlier fix began the life
where readings wait. But f8b9c46 cut those tails out of the file. And to tell a wait before the start from one before a term, the fix
compared times that were rounded to that term's period, where both may lie in one slot.

**Fix.** The header has `waiting` if the file has those tails. Without it, a restore leaves waiting time open. The two times are compared unrounded.

**Cost.** Waiting time that was closed is a tail again after a restore of a backup by f8b9c46, which does not record that. The header has a
new field, only if some readings wait.

**Tests.** `TestWaitingTimeThatABackupLeftOutStaysOpen`, with a sample that f8b9c46 wrote, and `TestAWaitWithinOneSlotOfALaterTermClosesNoHole`.
Each fails without the fix.
