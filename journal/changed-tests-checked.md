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

## A second review

This covers each existing test, script and list that was changed, moved or deleted from d8c128c0 to 94ec836a. The reviewer wrote none of them.
The deleted scripts and lists were run again on 75abe080, and the failing lists on 94ec836a too. All else was read.

### Weaker

| test | change | verdict, and what would mend it |
|---|---|---|
| Eleven `open/seed-920*.list` | Deleted after shrinking | WEAKER. Six pass now. **920599 still fails "bounds contain the truth"** (68.25 against 0 to 64), and no open list shows that. Keep it until it is explained. 920471, 920694, 920819 and 920930 still fail too, in a way that fits the two open lists on stand-ins |
| The world's `truthOf` | Halves the least integral of a whole bucket whose steps are all optional | WEAKER, slightly. Only the step in which a term begins or ends can be partial. Halve that step alone |
| The world's `setExporter` | While `hidesQueue` holds, it starts the relay's time to be heard again | WEAKER, slightly. That delays the demands on all its machines and metrics. Excuse only the queue, as `hear` does |
| `TestAHeaderHasOnlyTheFieldsOfRelease0db567d4` | 14 fields for 12 | WEAKER. Only a comment says that the two are empty during an upgrade. Take a backup then, with a waiting spool, and check its keys |
| `TestPromQLCountsNoSplitMachineTwice` | Was expected to fail. Now a refusal passes, and so does any first value but 2 | WEAKER. Demand 1 of every bound of the two answered queries |
| `testSender` | A second receiver tells which scrapes were good | WEAKER, slightly. Times must now be equal, but a scrape that this receiver gets late is never demanded, even one from the relay's outage. Demand some from the outage, and compare again at the end |

### As strict

| test | change |
|---|---|
| Twelve scripts of fixed bugs, in `history` and `producers` | Deleted in favour of Go tests. All twelve now give the right answer |
| `bugs.txt`, `early-vouch-lacks-labels`, `restore-drops-quota-doubt` | Both must now pass, and do. The first takes a refusal, but not in its control |
| Scripts of stops, `unseendamage_test.go` | Also end the stop, and check the answers |
| `e2e/bench`, `e2etest`, `eachRelease`, `keptLists`, `.ci/run` | Moved or split. Every list is still played |
| Lists moved out of `open`, eleven exclusions | Must now pass, and seeds draw those faults again |
| Other `TestOpen…` and `knowntest.Open` | Now demand the right result, or show the narrower bug that is left |
| `missing` in the importer, relay, PromQL, query, model and e2e tests | One more, by the changelog's rule. Exact figures stay exact, and the model's test gains jitter |
| Agent's and relay's stories, `rival_test.go`, `movein` stories | Readings that were set aside must now count or wait. Some now need a link that refuses backdating, to reach the same state |
| "a short scrape is a hole" | Gains a scrape, since a silent sender is now waited for. A new story checks that |
| `TestAnExporterWhoseScrapesAreNeverWholeHoldsUpNoOther` | Four times the room, but three times the scrapes, a restart, and a check of each sample |
| `TestResetsLoseNothingOfAProducerThatRunsOn` | Waits for each term to begin. That changes its timing, but no check |
| Keeper's slow and fast clocks | Moved. 5 s for 40 s, and more cases |
| The world's `checkMarks` and rule lag | Worked out, where they were excused |
| The world's `checkStays` | Excuses only a restored twin's reading that is found set aside |
| The world's `checkWhole`, `scrape-in-a-used-slot…` | One reading in a slot, as for stored ones. The list still fails, under another promise |
| The world's `learnSeams`, `hear`, `endLostRefusals`, `healAll`, `vouch --unheard` | Narrow allowances for documented behaviour. That of `hear` is a known issue with a script |
| Random copies, order of questions, late corrections, keys, `identity_test.go`, `archive_test.go`, `targets_truth_test.go` | More cases, or a new message, step or definition. The copies' allowance for seams holds only in the added histories |

The weaker ones have been mended since, but for `truthOf`, which its author holds to be as strict. Seed 920599 was a real bug.

## A third review

`94ec836a..687d4b27`, read by someone who wrote none of the changes. The verdicts come from reading; the tests were not run. Cases that were only added are left out.

| test | change | verdict |
|---|---|---|
| World: exclusions, `addChanges` | Seeds draw every trigger, and some from 1000 on draw more. The excluded list is now an ordinary one | as strict |
| World: a handover's readings that are set aside | Expected of any seed | **WEAKER**. The first clause of `awaitedHandover` holds until the next healing, so it also excuses readings after the new term has begun. End it at that term, unless a restore lost it |
| World: holes in a reversed void | Expected of any seed after a restore | **WEAKER**. `lostVoids` counts every earlier void, also those that the backup has. Count only those that it may lack |
| World: seeds 54 and 235 | Expected to break a named promise | **WEAKER**, slightly. Any breach of that promise passes, and only one postponed failure is kept, so it can hide another. Keep all, and match the detail |
| World: a queue that is named both ways | A series counts for it, if that term answers it | as strict |
| World: `hidQueue` | Only the queue may be late, not all of a relay's news | as strict |
| World: `vouchForRetired` | The operator's new step, only for feeders that are off | as strict |
| `scrape-in-a-used-slot-is-not-set-aside.list` | Names the narrower promise | as strict |
| `TestClosingLeavesTheTimeInWhichAMachineRan` | Retires before it closes | **WEAKER**. It no longer closes a running machine. Run both ways |
| `TestPromQLCountsNoSplitMachineTwice` | Exact values and message, but 17 hours later, with one half retired | **WEAKER** in part. Also demand the three refusals before that retirement |
| `TestOnlyALineThatMayNameAZoneStopsAnImport` | Five harmless comments are dropped or reworded | **WEAKER**, on purpose, and a known issue. Put the five into its open test |
| "a sender that was away while another began" | The sender first has another address | **WEAKER**, slightly. Keep the sender that never moved too |
| A copy's story of a series that loses `rack` | Its series gets the relayed one's `account` | as strict. A mismatch is now refused, which `more-series-of-a-metric` demands |
| `TestASuccessorsBackupFollowsThatOfItsOriginal` | Without `--merge` | as strict |
| `testSender` | Also demands scrapes that the witness got late | as strict |
| `TestAnAdditionHoldsUpNoRetirement` | Runs two ways | as strict |
| "no time settles a scrape while the spool is full" | Drains before it fills the spool, with the same checks | as strict |

These seven were not mended at first.

The three on the world have been mended since:

| check | now |
|---|---|
| A handover | It excuses a reading only if the term of its time has the metric the other way than the flags of that time. So that ends with the new term. If the flags changed after a backup, it lasts until the archive was lost, as seed 122 needs |
| A lost void | Only a void counts that was made after a backup to which an archive fell back. Seed 54 showed that this includes an older backup which is restored first |
| Seeds 54 and 235 | A run reports every postponed failure, and each must be expected. Those of the two seeds must match word for word, with their source and number of readings, but for times of day. An open list may break no other promise than its own and those two |

## A fourth review

`a3e1e79a..0f62ff28`, read by someone who wrote none of the changes. The verdicts come from reading; the tests were not run. Cases that were only added are left out.

| test | change | verdict |
|---|---|---|
| World: `# Or:` in an open list | A schedule of `false-readings-cost-a-pause` that stores a reading twice is passed over | **WEAKER**. No known issue tells of that breach. Fix it or give it a list and an entry of its own, and match the whole failure |
| World: `copyHistory` | Begins at the relay's last move | **WEAKER**. `copy-after-a-move-counts-at-the-new-site` has lost its trigger. Copy all time if the archive knows the machine |
| World: `endClones` | Waits 40 s after a full quota | **WEAKER**. No clone ends while it is still refused. Play that too, with a vouch |
| World: `checkProgress` | Bounds may widen where a scrape beyond its limits was missing | **WEAKER**, slightly. Any change of the inventory allows it. Demand that the scrape has come or its limits have changed |
| World: `groupAmong` | A level may begin with a target that has no rack or zone | **WEAKER**, slightly. Either beginning passes. Demand the earlier where it is sure |
| World: `fallBack`, `checkExact` | Excuse a machine that is off and in no backup | **WEAKER**, slightly. The excuse stays if it returns with its spool. Drop it then |
| `TestWhereAPassedLabelsTermBegins` | Overlooks stand-ins for one slot | **WEAKER**, slightly. Demand exactly one |
| World: handovers, lost voids, postponed failures, seeds 54 and 235 | Narrower excuses, or none | as strict |
| World: the operator, `ask` | Accepts a restore without expired days, vouches for a renamed machine whose spool is gone, and expects no targets of old nodes | as strict |
| Six lists moved out of `open` | Must pass. Two were shrunk | as strict |
| Four scripts of fixed bugs | Deleted in favour of Go tests of the same triggers | as strict |
| Other scripts, `feedtest`, `logged_test.go`, tests of bounds, of voids and of the spool's format | Shared helpers or a new field | as strict |
| Closing, split machines, harmless comments, a sender that was away | Mended as the third review asked | as strict |
| Open tests of two passed labels and of a small town | Demand the right result | as strict |
| Two stories of sums | A passed label is not listed as summed away. A lost spool runs two ways | as strict |
| The copy's `outage-before-a-term` | Saves the sample that the old archive has | as strict |

The authors have been told of these seven.

Five on the world have been made stricter since:

| check | now |
|---|---|
| `# Or:` | It must match the whole failure, and the known issue tells of it. It has no list of its own: only 2 of 24 schedules show it, so such a list would pass now and then |
| `endClones` | A clone ends at once again, also while it is refused. Totals must then be right, or refused with the vouch that the operator goes on to give. Two lists play it with and without time to take a name |
| `checkProgress` | Bounds may widen only if the archive shows a scrape beyond its limits that the cell may have lacked. If faults keep the readings from being read just then, a new reading and a new inventory still suffice |
| `groupAmong` | A level must begin with a target that has no rack or zone, once that target is sure. A metric that may be a stream is not sure |
| `fallBack` | The excuse ends when the agent returns |

## The undoing of silent targets

An outside tester read 8b05d08f, and called three changes weaker.

| change | now |
|---|---|
| `tell` switched off random restarts and cuts for two older tests | Only the new test of twins does. The two passed 15 times of 15 with their faults |
| The test of a silent machine lost its cases with a long silence | They are back, as expected failures |
| `TestATargetThatHasGoneToAnotherRelayIsLeftAlone` was deleted | It stays so. It called `redefine`, which went with the undone fix |
