# Two clock jumps refused declarations for a moment

**Found by** the seeded test of whole nodes with only the `clock` fault, at about 2d39398, in seeds 22, 24 and 27.

**How it showed.** A declaration got 503, "most nodes' clocks say ...", just after two or more clocks had jumped, though
another was right. docs/reference/clocks.md says that nothing changes while one clock has not jumped.

**Cause.** When a node's own clock jumps, `steady.Clock.noteWall` forgets all reports of its peers. If the next report is from
a peer whose clock is wrong too, no clock in sight backs the steady time, and `Keeper.doubt` refuses until a right one is
heard. In seed 22, the log has n1 in and out of the jump within one millisecond. This was read from the code and the logs,
and the script was built on it.

With the right node paused for 0.6 s, f8b9c46 refused 4 of 5 declarations.

**Fix.** Before a declaration or a reset is refused for doubt, the node asks all members afresh, in `lastingDoubt`. It waits for one that is silent only in the first 2 s of the doubt.

**Tried.** Asking only the healthy members, as `ConfirmClock` does, still refused 4 of 5: a paused node is suspected 130 ms into a call.
Keeping the old reports is unsafe: after all nodes were suspended, they would back a time that is past.

**Cost.** While the time is in doubt, a declaration costs one more exchange with each member, and its refusal can take 2 s.

**Test.** `TestALeaderInDoubtAsksTheOtherClocks` fails without it. The script held in 4 runs of 4.
