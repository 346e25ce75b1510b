# A backlog after a copy counted twice

**Found by** an outside test of copy and import at a3e1e79a. It was in no release.

**Showed as** a complete 20 for 10, from when a target's label had changed.

**Cause.** A new spool takes the listed name that has its exporter's labels. For a backlog, that was the copy's ended `target/node@DATE`, which it then resumed beside `target/node`.

**Fix.** It passes those names over. The inventory also refuses to let a target reach back over one of them that has its labels, as an admission would where a label has come back.

**Still open.** The relay's own scrapes of the copied time are a tail: `history/backlog-under-copied-label-stays-a-tail`.

**Test.** `TestANewSpoolDoesNotResumeTheTargetOfACopysEarlierLabels`, and `label-that-came-back`.
