# What fresh seeds found

Of 478 fresh seeds, 14 failed under [the stricter checker](a-world-that-can-fail.md). Somebody who had not written the world traced the eleven that were left, and ran more.

## Bugs of the product

| seeds | bug | state |
|---|---|---|
| 920746 | [A target that was down at first began late](bugs/target-down-at-first-begins-late.md) | fixed |
| 920599 | [A new sum had no tail in earlier terms](bugs/late-sum-has-no-tail-in-earlier-terms.md) | fixed |
| 920847 | [Bare scrapes showed too late](bugs/bare-scrapes-show-too-late.md) | fixed |
| 930007 | [A new name took later labels](bugs/new-name-takes-later-labels.md) | fixed |
| 930026 | [A new stream was a complete 0](bugs/new-stream-has-no-wait-between-terms.md) | fixed |
| 920442 | [A twin's series passed for a rule's](bugs/twins-late-up-passes-for-a-rule.md) | fixed |
| 920595, 920715 | [A hole before new labels](bugs/new-labels-leave-a-hole-before-their-term.md) | fixed |
| 930178, 78, 219 | Needless stand-ins: [1](bugs/new-spools-labels-get-a-stand-in.md), [2](bugs/sibling-writes-into-the-slot-of-new-labels.md), [3](bugs/two-labels-in-one-slot.md) | fixed |
| 154, 194 | [A term overtook a split scrape](bugs/term-overtakes-a-split-scrape.md) | fixed |
| 920471, 920694, 920819, 920930, 930038 | [Labels that cannot get their term](bugs/labels-before-a-planned-term-get-a-stand-in.md) | open |
| 9 of the first 320 | [A handover sets readings aside](bugs/handover-sets-readings-aside.md) | open |
| 54 | [A lost void leaves a hole](bugs/lost-void-leaves-a-hole-after-its-reversal.md) | open |
| 77006 | [An added sum begins too early](bugs/added-sum-begins-at-an-old-short-scrape.md) | fixed |
| 235 | [An added sum waits](bugs/new-spools-added-sum-waits.md) | fixed |

The first five gave wrong answers. Only the first was also shown on the real programs.

Seed 930153 is a lead. An agent got a label while a clone of which it knew nothing wrote to its name, and one reading of the clone counted under that label. It passed a few commits later, probably by its timing, and no list shows it.

## Faults of the world

| seed | why the product is right | the check now |
|---|---|---|
| 6118 | A hold stops at a seam, so the next slot is a tail. No bound allows for a value beyond its limits in a hole. The world knew that, but learnt of seams only when it healed | It looks up a seam that an answer shows |
| 910198 | A producer keeps one reading in a slot. The world allowed that only for readings that count | It goes by the slot for all. The list still fails, for its handover |
| 920543 | A relay's term can begin in the middle of a step, so an integral can have half of one | The least may be half of a single step, if no step is certain |
| 920746 | Until a job gives one whole scrape, [a loss looks like a filter](bugs/lost-first-samples-pass-for-filter.md). The real programs show that | Only that metric may be lacking, until 40 s after such a scrape. A bug lay behind this one |
| 11 | Only a lost spool knew of a label, and the operator vouched for its time | The label is optional from that vouch on |
| 46 | A retired machine's agent never tells a restored archive of its labels | The operator vouches for those machines, as the refusal says |
| 930042 | The nodes stopped at a late receipt, and asked for `--trust-disk` | The operator looks once more |
| `new-spool-sets-a-stream-aside` | The stream's samples counted as series | It accepts them where the term's target answers for the metric |

## Checks that were replaced

| it used to | it now |
|---|---|
| let `/certain` and `/possible` lack any instant of the last 40 s | excuses just the steps that the reply says it left out, and fails if one of those is over 40 s old |
| believe the mark `good_enough` of a cell with a gap and no value | works out from the listed gaps whether a reading must lie in the cell. In about 60 seeds it judged 64 such cells, and 4 were good enough. Beside a sample that is not finite, either mark still passes |
| drop the triggers of open bugs from seeds | draws them all. An open list names the seeds that are expected to break its promise |

Any seed may break two promises, those of the handover and the lost void. Each has one cause and is reported last, so every other check of that seed still runs.

`TestASpoolDeclaresNothingInAnotherArchiveUntilItIsTold` had been made to wait for a machine's first start, after one failure. That was weaker, since a total can lack the machine meanwhile.
It demands the start at once again: a spool now declares its remembered listing before anything else, and 25 runs on a loaded host passed. So did 30 of the older code, so the first failure's cause is not proved.

## Lessons

- **Play the whole list again after a fix.** We shrank 920599 on a later commit, where it broke another promise. A reviewer played the original, and found wrong bounds.
- A guess at a short list showed four of eight failures, in seconds. Shrinking took two to four minutes each.
- The new check of marks first looked terms up by a report's number, and crashed in three seeds. Voids renumber those.
- Testers' finds were mostly of two changes that meet, so a third of the seeds from 1000 on now end with such a pair. The world has no senders with other addresses or odd label names.

## Fresh seeds

| seeds | commit | failed |
|---|---|---|
| 930001 to 930200 | 4eb59545, with the first fixes here and five exclusions | 9: five of the product, one of the world's operator, and those three crashes |

A thousand were planned. The loaded host ran about 25 a minute, and the first 320 needed three runs once their exclusions were gone. No seed that ends with a pair of changes has been run yet.

## A second run

At a3e1e79a, 28 of 800 fresh seeds failed. These are 17 of them:

| seeds | cause | state |
|---|---|---|
| 930466 | [A reading after copied time was dropped](bugs/reading-after-copied-time-is-dropped.md) | fixed |
| 930535, 930679, 930847 | [An added sum began too early](bugs/added-sum-begins-at-an-old-short-scrape.md) | fixed |
| 930626 | [A restart forgot a handover](bugs/restart-forgets-a-handover.md) | fixed |
| 930663 | [A label had expressions refused](bugs/changing-label-refuses-expressions.md) | fixed |
| 930951 | [An empty first term blocked the admission](bugs/empty-first-term-blocks-admission.md) | fixed |
| 930454, 930598 | A new passed label counted as summed away in earlier terms | fixed in b0d66b59 |
| 930255, 930325, 930430, 930889 | A write token's labels changed twice, and got a stand-in | a known issue |
| 930575, 930676, 930836 | the world | below |

Seeds then ran beside the day's fixes:

| seeds | commit | run | failed |
|---|---|---|---|
| 931001 to 931611 | 19faac1e | 611 | 17 |
| 931612 to 932482 | b0d66b59 | 871 | 25 |
| 932483 to 932502 | 05bd9022 | 20 | 2 |
| 932503 to 932613 | f8fd6294 | 111 | 2 |
| 932614 to 932751 | cf6de0c7 | 138 | 7 |
| 932752 to 933261 | a45b72b7 | 510 | 17 |

**That is 70 of 2,261, and the rate has not fallen.** The counts leave out the two promises that any seed may break. About a third are stand-ins. The rest are many kinds of a seed or two each, mostly where two changes meet.
Of 28 shrunk lists that we also played at a3e1e79a, 27 failed there too, so few are regressions.

Fixed from these: [a void that left out waiting readings](bugs/void-skips-readings-that-wait.md), and [a panic of the copy](bugs/copy-panics-after-a-failed-read.md).
Sixteen more lists lie in `testdata/open`, each with a row in the known issues. We matched the other failures to those by their message alone, without shrinking them.

Seeds 931302, 931470, 932334 and 932502 gave wrong answers, and 931722 lacked scrapes. They or their shrunk lists pass at cf6de0c7, after changes to restores and flags, but we have not shown that this is more than timing.
Seed 932931 is probably the world's fault: its copy begins one slot before a move. That is not mended.
At 63b5a04f it shrinks to a move and a copy. The copy begins in the slot before the seam, and leaves that a hole under `NAME@TIME`. An `over` across it is then refused, and no answer is wrong.
Seed 930598 shrinks to the open list `added-sum-waits-at-a-new-label`: its reading is not lost, but waits for `--whole-before`, as the relay's log says. Another left one slot unknown after a lost spool beside a stalled queue, but its shrunk list passes on 30 schedules.

Somebody else agreed to each of these changes to the world, but for that of 931122:

| seed | why the product is right | the world now |
|---|---|---|
| 930676 | Nodes of the third version have no targets, and refuse the question | That refusal is no empty answer there |
| 930836 | No spool will ever speak for a machine that a restore has renamed | The operator vouches for that name, as the refusal says |
| 930575, 932043 | The copy was told that all history had the new site or rack | It begins at the change. Our first version took the trigger from a kept list, which a reviewer noticed. A real bug lay behind 932043 |
| 930262 | A target without a rack is a source of every rack's group, whose level begins with it | The group may begin there |
| 931122 | A node's flag had lengthened the retention again, so a restore rightly ends with status 1 | The operator accepts that message |
| 931418 | A scrape beyond its limit was sent again after the healing | Bounds may move outwards in a cell that lacked such a scrape, when a reading has come and the inventory has changed |
| 932269 | An agent began and was retired after the last backup, and is off | Nobody need list it |

The reviewer calls two of these slightly too wide, and they are not mended: the earlier start of a group is only optional, and the last excuse outlasts the agent's return.

## A third run

These thirteen failed at 63b5a04f. Each was shrunk.

| seeds | cause | state |
|---|---|---|
| 940571 | [A reset ended a new stream](bugs/reset-ends-a-new-stream.md) | fixed |
| 940840 | [A restore leaves out a planned term](bugs/restore-gives-a-plans-labels-to-a-later-term.md) | open after one attempt. A bug beside it is fixed |
| 940063 | A relay gets a label and is stopped at once, as in the list `idle-relay-forgets-when-its-flags-changed` | known already |
| 940312 | An agent gets a label before a planned term. The figure is right, but has the stand-in's name | known already |
| 940743 | An agent gets a label just before the term of a new period, and so a stand-in | known already |
| 940747 | A write token's labels change twice in 7 s, and the first get a stand-in | known already, but here the link is up |
| 940620, 940680 | [A handover sets samples aside](bugs/handover-sets-readings-aside.md), here behind an HA pair | open |
| 940326 | [A new spool sets a scrape aside](bugs/new-spool-after-two-losses-sets-a-scrape-aside.md) | open |
| 940727 | [An admission is refused](bugs/renamed-clone-cannot-be-admitted.md) | its shrunk list passes now, for a reason that is not traced |
| 940521 | [A new site wakes no wait](bugs/new-site-wakes-no-wait.md) | open |
| 940538 | The world: after `start a2`, `fill-quota` and 42 s, its operator takes back on a machine that the quota has kept out of the inventory. The command rightly says so | not mended |
| 940078 | The world: an agent's new target is refused at the quota, and the agent is retired for good. The refusal of questions names `vouch --refused-at` for a producer that is gone, and the operator never runs that | not mended |
