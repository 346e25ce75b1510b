# Each exception for clocks that go back was a hole

**Found by** a tester of [the fix for jumps back](jump-back-reopens-the-past.md): `boot-a-little-behind-reopens-the-past` (also at f8b9c46), and the regressions
`corrected-boot-clocks-stop-declarations` and `confirmed-clocks-forgotten-at-restart`. The same tester's `jump-back-past-a-step-reopens-the-past` is the last case in that entry.
`undone-step-reopens-the-past` was found while mending these.

**How it showed.** All nodes stopped, and started with clocks 40 s behind. Or all clocks stepped two minutes ahead, a minute was answered as complete, and they stepped back.
Either way, a new machine then began in the complete time, and `missing` grew. Clocks that were an hour ahead at a boot, and set right 8 s later, stopped declarations. And a restart undid a confirmation.

**Cause.** Each node worked out a wait of its own, with exceptions for steps that undo others. But answers go by the steady time, also while that is wrong. The record of the time was up to a minute old,
and a change of the wait alone was not saved. An hour ahead at a boot was believed after 3.6 s.

**Fix.** One rule: nothing begins before the latest time that any node has shown. A node notes that time at its start, from its record, and whenever its time goes back by over a second. Nodes take the latest that they hear.
Confirmations are counted, and a higher count voids the note, so a node that missed one learns of it. The record is also written at a stop, and when the note or the count changes.
A jump ahead at a start waits for at least 15 s.

**Not done.** Letting a correction soon after a boot pass without a wait: it looks just like an outage and then wrong clocks. A wait of 30 s for every jump ahead was tried, but
`TestTheLogTellsALongStopFromAJumpWhileRunning` rightly wants a quicker return after an hour off.

**Tests.** `TestNothingBeginsBeforeATimeThatAnyNodeHasShown` plays 300 seeds of steps, jumps, outages, restarts, empty disks and confirmations. It failed before, as did
`TestTheNodeThatStoppedLastTellsHowFarTheTimeHadCome`, `TestANodeThatMissedAConfirmationLearnsOfIt`, `TestClocksThatAreSetRightSoonAfterABootCauseNoWait` and `TestAStopRecordsHowFarTheTimeHadCome`.
Two tests had pinned the exceptions. They became `TestAStepBackRepeatsTimeWhateverCameBefore` and `TestAJumpBackThatUndoesMoreThanAStepRepeatsItAll`.

**Cost.** After all nodes were off for five minutes to four hours, writes of the present and declarations get 503 for 15 s, where it was 1/1,000 of the outage. Undoing a step makes declarations wait
for as long as the step was. Clocks that were believed to be far ahead, as after over 15 s at a boot, need `lacuna clock confirm` once they are set right. A stop writes one more small file, and waits 3 s at most for it.
Reports and the `clock` file have one more optional field; the file gets it once the second set of features is on.

A crash of all nodes was still a hole: see [the entry on that](crash-and-slow-boot-reopen-the-past.md).
