# The check of changed tests

Somebody who had written none of the changes compared the tests of 0db567d4 with those of 00691b94, by reading.
Tests that only gained cases, arguments or helpers are left out. The world's rewritten senders, nights and targets were not read line by line.

| test | change | verdict |
|---|---|---|
| The world's seeds | Eleven exclusions drop the triggers of open bugs. | **Weaker.** Some drop lines that seeds drew before, so no seed now hands a metric over between a stream and a series. Each has a list that is expected to fail, but the workload has changed. |
| The world's `evaluate` | `/certain` and `/possible` may leave out the last 40 s. | **Weaker** than the new lag needs. Any empty instant there passes, even before one that was answered, and whatever the real lag is. |
| The world's truth | It has none for an expression, and a range for a total, while labels may be changing. | Stricter on the whole. Totals by rack had no truth, and one unclear member cancelled a cell. |
| Four kept lists of the world | They are now expected to fail. | As strict. They fail a new check after all the old ones, and the failure must name its promise. |
| The world's operator | A label that is changed by flag lets the operator admit readings. | Rightly follows a changed rule, for write tokens. With any other, a needed admission now fails the run. |
| The world's `checkMarks` | A cell without an observed value must not be good enough, unless it is a total. Outside a tail, either mark passes. | Rightly follows a changed rule in tails. Slightly **weaker** in gaps, where it believes the answer's own mark on bounds within the tolerance. |
| The world's `rulings` | A value counts as a bound only after an outermost comparison. | Rightly follows a changed rule. Only one expression is affected, whose comparison lies to the right of `unless` and gives no value. |
| The world's `gave` | A series may carry its target's zone. | As strict for old lists, which have none. It accepts any zone that the machine ever had. |
| `TestOpenFailuresStillShow`, `TestOnlyOpenBugsShow` | A race gets 30 schedules, or six runs. | As strict. Only bugs are waited for, and a racy script that passes now fails the test. |
| `TestEveryReleasesFoldersAndSpoolsOpenWhole` | It waits three minutes for the sums or a mend, where it demanded a mend within one. | **Weaker** for the third version's sample. Its relay counted nothing, so its sums must wait, and the test would now pass if they were stored unasked. It is right for the new sample. |
| `TestAnUpgradeFromAnEarlierProgram` | It runs from two releases. | As strict from the third, and the fourth gets no allowance for sums. |
| Its older allowance of 7 s, from ad195cd1 | It was 6 s. | Right, since the test was wrong. The relay doubts sums for `longestWait`, which is 6 s and an interval. Those must lie in a hole, and all must be stored and right after the mend. |
| `TestUpgradedNodesSettleWhatRoundingLeavesOpen` | With three or more old nodes, it takes an exact answer or a refusal, where it took true bounds. | Rightly follows a changed rule, whose cost is in the changelog. |
| `TestRoundedSharesGiveBoundsThatHold` | It takes its figures from the first scan. | Rightly follows the same rule. Questions and margins are unchanged. |
| The relay's parts that lack a dead exporter's | They are set aside instead of refused, and the spool drains each round. | Rightly follows a changed rule. The limit is unchanged, and 1,000 parts are now counted. |
| The relay's sum of an earlier release | A retry is added. | Stricter, with the same expected holes. |
| The relay's `TestNoteFormats`, and the peers' greeting | Old samples are only read, and new ones are pinned. | Rightly follow changed formats. |
| The spool's copy that left kept readings to its original | Two stories replace it. | Rightly follows a changed rule. The old outcome is still demanded where a retraction may have been missed. |
| The spool's `awaitOS` | It lists one machine, since a stand-in may follow it. | As strict about that machine's labels. |
| The agent's stream that is new with a term | The term comes from a limit instead of a label. | Rightly follows a changed rule, since a term for labels now begins at the first reading. The story no longer tries a new stream with new labels. |
| The importer's skipped short row | It is a row without a value, where it vanished. | Rightly follows a changed rule, on the same file. |
| The copy's passed label of a listed machine | It demands exact totals instead of a refusal. | Rightly follows a changed rule. |
| The warning about shared keys, the keeper's upgrade, and the reading of damaged series | They follow a new wording, the newest features, and one call in place of two. | As strict. |
| `e2e/known/bugs.txt` | Lines are added, and no pattern is changed. | As strict. |

Since then the third version's sample must wait for its mend again. `checkMarks` now believes the mark of a cell that has a gap and no observed value, which the same reader calls slightly weaker.
That, the exclusions and the 40 s have [since been replaced](what-fresh-seeds-found.md#checks-that-were-replaced).
