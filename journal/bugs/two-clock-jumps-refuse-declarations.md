# Two clock jumps refuse declarations for a moment

Open. Nothing is lost, and no answer is wrong.

**Found by** the seeded test of whole nodes with only the `clock` fault, at about 2d39398, in seeds 22, 24 and 27.

**How it showed.** A declaration got 503, "most nodes' clocks say ...", just after two or more clocks had jumped, though
another was right. docs/time.md says that nothing changes while one clock has not jumped.

**Cause.** When a node's own clock jumps, `steady.Clock.noteWall` forgets all reports of its peers. If the next report is from
a peer whose clock is wrong too, no clock in sight backs the steady time, and `Keeper.doubt` refuses until a right one is
heard. In seed 22, the log has n1 in and out of the jump within one millisecond. This was read from the code and the logs,
and the script was built on it.

**Test.** `requests/two-clock-jumps-refuse-declarations.py` widens the moment by pausing the right node for 0.6 s. In one
run each, f8b9c46, d48dd04 and d7d7dc1 refused 4 of 5 declarations. Without the jumps, none was refused. A first script,
with a stream of declarations and no pause, did not hit the moment.

**No fix was tried**, for lack of time. Keeping the old reports is unsafe: after all nodes were suspended, they would
back a time that is past. The likely remedy is for a leader in doubt to ask its healthy peers afresh before it refuses,
as `ConfirmClock` does. The checker is right, and is unchanged.
