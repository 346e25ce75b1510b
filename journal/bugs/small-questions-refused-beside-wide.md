# Small questions were refused beside wide ones

**Found by** an outside load test at 0db567d4.

**Showed as.** At 1.5 times their capacity, three nodes refused a third of the questions about one site's hours, and answered
some about every site's week.

**Cause.** A question about at most 1,024 machines counted as small, so both kinds stood in one queue. That is how we could
reproduce it; the size of the outside archive is not known.

**Fix.** Beyond 64 machines of several sites, a question is wide if machines × days pass 1,024. See [the
entry](../guarding-the-nodes.md).

**Test.** `TestOnlyWideQuestionsWaitForWideSlots`.
