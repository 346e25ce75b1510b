# An evaluator that does not say that it is one

| | who asks `sum(jobs)` at the plain address, once a minute | what it needs |
|---|---|---|
| wrong | A script that compares the answer with 50 | Each instant once and in order, so an answer that always trails by the lag |
| plain | A panel, or a program that reads what it has just written | The present, whenever that is exact |

**The bytes.** Both send `query` and `time`, and nothing else. The threshold never reaches Lacuna.

Say the reading of minute 3 is 60 and comes late, and that of minute 4 is prompt. In minute 3 the asker gets an earlier minute, and in minute 4 it gets minute 4. Each answer is true and stamped with its instant, but no answer has the 60.

**Tried.** To trail every instant query serves the script. But each panel is then a hold and its delivery old, and a program no longer sees its own write, which the manual has promised.
To tell them apart by their rhythm fails, since panels refresh as regularly. Nodes also keep nothing between requests, and a balancer spreads them.

**What ends it.** Any sign: a comparison in the expression, a `step`, the header `FromAlert`, or the address `/certain` or `/possible`. vmalert and Grafana's alerts give one unasked.

**Shown by** `TestOpenAnEvaluatorThatGivesNoSignPassesOverALateBreach`.

**A second reader** agrees. The request is the same, and the answers that the two need differ. Each answer that the script gets is true of the instant that it names.
