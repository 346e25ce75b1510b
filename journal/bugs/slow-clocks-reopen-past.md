# Slow clocks let a machine begin in answered time

**Found by** an outside test of clocks at 0db567d4.

**Showed as.** Two clocks were a minute slow, or one was 10 s slow and only two nodes had returned from an outage. A plain
declaration turned a complete 5 into 5 to 14.

**Cause.** Default starts came from the steady time, which follows most clocks. Readings from a producer with a right clock
made answers complete beyond it.

**Tried, and undone.** If a member's clock and a reading both showed a later time, starts went after it. Both scripts passed.
But [one fast machine](one-fast-machine-delays-all-terms.md) is both witnesses.

**Fix.** A second try changed two things. Only a start or `since` that is left out moves, so nothing is ever refused for it. And the second witness is the
sender of the declaration, by its `Date` header. Readings count only for a sender that tells no time. So one fast machine delays no agent but its own.
A witness counts if it shows half of the member's lead, since readings are some seconds old when they come.

**Found in that fix.** An outside test declared a machine over plain HTTP, beside one fast machine with a node and an agent. It began four minutes late, and a complete answer lacked it.
We had seen that, and called it a cost. Now such a start moves only as far as a range that was really asked about. If the fast machine asks too, the bytes are those of two slow nodes:
`TestKnownIssueOfAFastMachineThatPassesForTheRightOne`.

**Test.** `TestAMachineBeginsAtTheTrueTime`.

**Open.** `TestKnownIssueOfSlowClocksThatPassForRight`. If all nodes are slow, they get the same bytes as right ones with fast producers. And a start that is given, and lies between the two
times, is in the future if the other clock is the wrong one. To move or refuse either would make totals complete without a machine that runs. That is worse than a `missing` that grows, whose bounds hold.

**Since replaced.** The guesses and their tests are deleted: [no range is complete before it has ended](slow-nodes-call-the-future-complete.md).
