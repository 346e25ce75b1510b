# An import counted beside a machine's copied history

**Found by** an outside test of copy and import at a3e1e79a. It was in no release.

**Showed as** a complete 20 for 10, or 17 for 7 with `--replace`. A relay's backlog and `machines admit` did the same.

**Cause.** Only the copy knew that `wn2@TIME` is `wn2`.

**Fix.** The inventory refuses any declaration by which one would come to count where the other does, and names the mends. It cannot choose between them, since their labels differ.
A restore is exempt, and so is a copy that declares such history as a hole. A machine that is voided for all time gets no such history any more.

**Cost.** Rows from before that history must go under another name too, since a stream cannot skip time. A reversal is also refused where that history is only a hole, which the inventory cannot see. That is open.

**Test.** `TestAMachineDoesNotCountBesideItsHistory`.
