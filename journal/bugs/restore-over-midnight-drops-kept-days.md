# A restore that ran over midnight left out kept days

**Found by** a tester of the operator's tools at 3c7cd51. The second release has it too.

**Showed as.** The oldest kept day expired during a restore. None of the 230,400 readings of the other days was stored, and the exit status was 1.

**Cause.** The horizon was read once. Runs begin there and can hold weeks, and one that reaches into expired time is refused whole.

**Fix.** After any refusal the restore reads the horizon again. If it has moved, the frame is restored again from there, and only that pass is counted (`backup/restore.go`).
Cutting only the refused runs would have left out the marks that a pause across the new edge needs.

**Test.** `TestADayThatExpiresDuringARestoreCostsNoOther` failed before.

**Cost.** One more request for each write that has a refusal.
