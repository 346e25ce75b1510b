# A stream that was added before a move took another name

**Found by** the seeded world: the kept list `backlog-moves-a-machine-too-late` failed from b0d66b59 on, in three of four schedules.

**Showed as.** After a change of `--site`, a relay's new sum lay under `NAME@SITE`, and the machine's other streams under `NAME`.

**Cause.** The spool looked for a machine at other sites only for a source that it had fed there. With a full spool, the new source was declared alone, before any other had asked for the move.

**Fix.** It also looks for a new source's machine if it remembers a listing of that.

**Test.** That list.
