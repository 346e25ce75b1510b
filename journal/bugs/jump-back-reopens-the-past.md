# Clocks that jumped back reopened the past

**Found by** a tester of [the fix for smaller steps](step-back-after-outage-reopens-the-past.md), as `jump-back-after-outage-reopens-the-past` and
`boot-with-slow-clocks-reopens-the-past`. f8b9c46 has both.

**How it showed.** All nodes restarted with clocks an hour behind. Or they had been off for an hour, and two clocks of three then went back by as much. A machine that was
declared next began in the past, and `missing` of a complete minute went from 0 to 60.

**Cause.** A jump back that was believed left nothing to wait for. And one that was about as large as an outage passed for the undoing of a jump ahead, and was believed at once.

**Fix.** Nothing can begin until the time is again where it stood, or the clocks are confirmed, whatever the size of the step. A node that follows a peer's belief takes that peer's wait.
Only a jump that the node saw while it ran can be undone. With processes, the declaration gets 503 in the first case, and starts at the true time in the second.

**Tests.** `TestAJumpBackThatIsBelievedRepeatsTime` and `TestAJumpBackUndoesAJumpButNoOutage` failed before.

**Cost.** Clocks that were fast for long, or at a start of all nodes for over 30 s, need `lacuna clock confirm` once they are set right. Otherwise declarations get 503, with that
remedy, for as long as the clocks were ahead. Until then, the correction is ignored for a time, like any other jump.

**One more,** from the same test (`jump-back-after-small-step-reopens-the-past`, also at f8b9c46): clocks that stepped two minutes ahead and then jumped back by six passed for an undoing, since that is judged within five minutes.
The four minutes beyond it repeated with no wait. An undoing now waits for whatever it goes back beyond the jump. `TestAJumpBackThatUndoesMoreThanAStepRepeatsTheRest` failed before, and the script holds.
