# A judged answer passed for exact, and a "certainly" rule stayed quiet

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** Two cases. In `judged-answer-claims-exact`, `topk(1, …)` by the lower bound was exact with one site, and exact with another once late readings came. In `certainly-alert-never-fires`, the shipped rule gave an empty reply for a healthy site whenever it was asked before the present slot's readings were due.

**Cause.** A filter or top-k that goes by one bound makes a point absent, and kept no trace of the doubt. Both `exact` and the move back to the settled instant looked only at the series that were left.

**Fix.** `query/expr/judge.go`. A judged operator also works out the unjudged ruling, and flags the instant if that is open. `exact`, the move back and the end of a range all read the flags. The winner of an open top-k gets its rivals' missing count, so that Python does not call its row complete. An answer that shows the `missing` variant also moves back if that count is above 0.

**Test.** `TestAJudgedAnswerIsExactOnlyIfNoLateReadingCanChangeIt` and `TestACertainlyRuleFiresBeforeThePresentReadingsAreDue` in `api/promapi`. It fails at f8b9c46.

The report suggested moving back whenever any leaf lacks a reading. Flags on the rulings are narrower, and `exact` needed them anyway: `sum(x) > 700` with an upper bound of 640 stays exact and current. A flag on the point itself was the first idea; it is lost when absent series are dropped or merged. A judged top-k with missing readings now ranks twice.
