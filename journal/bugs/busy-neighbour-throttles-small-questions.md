# Work yielded its time to another program

**Found by** an outside test of the storm changes at b27b227. It was a regression of 54ed6a4, [the share of wide questions](backlog-starves-wide-questions.md).

**Showed as.** With a busy loop on each node's core and one wide question in hand, up to 99 of 1,350 small questions got 429, and backlog slowed to a third. The wide question gained nothing.

**Cause.** Any time that the heavy workers lacked was a debt of the node's own work, whoever had taken it. At niceness 10 they never reach their share beside another program.

**Fix.** While the workers are starved, the scheduler also reads the clock of the whole process. If over a quarter of the cores' time is not the process's, nothing yields (`query/sched/share.go`).
It is measured only then, since the cores that yielding leaves idle would look like another's. The script then had no refusal, and 1,507 answers beside the wide question against 1,311 without.

**Test.** `TestNothingYieldsToAnotherProgram` fails without the rule. The three scripts of 54ed6a4 still hold.

**Considered.** Yielding only while the process's other threads use much of the cores would not do: beside the loop, small questions may well use half.

**Cost.** On cores that are shared that much, wide questions have no share, as in f8b9c46. On quiet cores their median beside another's small questions was 0.39 s, against 0.36 s before.
In a run that other programs disturbed it was 1.8 s, and 1 of 33 timed out.

**Later.** [Slots](../admission.md) removed this rule and its test. Small questions stay unharmed, but [backlog slows again](../promises-checked-on-format-3.md).
