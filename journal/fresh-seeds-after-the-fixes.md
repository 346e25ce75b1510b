# Fresh seeds after the fixes

We began 1,000 seeds from 8200001 on, at d8f7a842, with schedule 1. They ran in no order, and **543 had been played** when this was written. The rest were not read.

| seed | promise | class | known | only a guess |
|---|---|---|---|---|
| 8200791 | complete means equal | **a wrong answer**, of a new kind | A complete 27 for 76.5. See below | The cause in the code |
| 8200458 | complete means equal | **a wrong answer**, which no row covered | A complete 3.25 for 59.5. A metric went from `--series` to a stream while the cluster was lost and the sender lost one machine's samples. The relay then lost its spool. That machine's stream begins 65 s after the other's, with no hole before it | That a handover declares no stream until a sample comes. We do not know whether the lost cluster or spool is needed |
| 8200566 | a wait ends as soon as it can | a stop, not traced | A wait on a subquery with a `tolerance` ended as exact after 29 s, and could have ended 14 s earlier | That it is kin to `new-site-wakes-no-wait.list` |
| 8200579 | a term keeps its machine's name | too wide | An agent got a label and then another site at a full quota, and some time went to a stand-in | That it is the bug of `labels-refused-twice-get-a-stand-in.list` |
| 8200887 | exactly the lost readings are missing | too wide, and has a row | An agent got another `--site` 50 ms after its start. It became `a3@ayr`, and `a3` stayed a tail | That the reply to its first declaration was cut off, as in `move-before-first-reply-splits-machine.list` |
| 8200642 | a term keeps its machine's name | too wide, and has a row | An agent got a label while terms were planned, and that time went to a stand-in | That it is the bug of `second-change-before-a-planned-term.list` |
| 8200807 | a term keeps its machine's name | too wide | An agent got another site while a term was planned, and that time went to a stand-in | That it is the bug of `labels-before-a-planned-term-get-a-stand-in.list`, whose row names labels and no site |
| 8200882 | the operator's restore succeeds | the world's fault | The retention was cut to a day after the backup. The restore changed nothing and named `--skip-expired`, which the world's operator never gives | That it would succeed with that flag |

No seed reported a lost reading. A failure ends its seed, so later actions of these lists may be unplayed. Only the two wrong answers were played again.

## Traced afterwards

Each list was shortened at d8f7a842, and its log read.

| seed | what is left of its list | verdict |
|---|---|---|
| 8200426 | a target gets another label, and the relay an old spool | It lacked a reading, which [waited in the spool](bugs/old-spool-lacks-stale-markers.md) for a mend that the world's operator never gave |
| 8200882 | a restore after a shorter retention | It passes now that the operator gives `--skip-expired`. That is only after the retention was shortened |
| 8200566 | a wait for an instant 1.4 s ahead, whose subquery reads only earlier time | **Mended**, and no kin of the new site's list. No result is exact before its instant, but the waiter knew only the ends of the ranges that were read. With a hole that made no difference it waited to its limit, and with none it gave up at once. The evaluation now tells it the instant |
| 8200642, 8200807 | another label, or another site, before a planned term | The row of `labels-before-a-planned-term-get-a-stand-in.list`, which now names the site too. Both lists also lose the cluster, since only then does the world look for stand-ins |
| 8200579 | a label and then a site at a full quota | The row of `labels-refused-twice-get-a-stand-in.list` |
| 8200887 | `start a3`, `fleet 4`, `flag-site a3 ayr` | The very lines of `move-before-first-reply-splits-machine.list` |

## A stream that misses an ended term

The sender loses a machine's samples, but for their `up` and count. Another machine of that job delivers the plain `--metric`, so this is not the listed case in which a whole job is lost.
The relay is restarted, and 25 s later gets another sum, which begins a new term. The samples come again 3 s after that.

The stream is then in the second term only, with a history from the machine's start. The first term has no such stream, so its totals are complete without the machine.
The answer was still wrong over 30 s after the healing began. [The list](../internal/lab/chaos/testdata/lost-first-samples-miss-an-ended-term.list) was shortened by hand.

| variant of the short list, each played once | result |
|---|---|
| a plain restart, or one with a small spool | wrong |
| no first restart | sound |
| no further sum | sound |
| 45 s for 3 s before the healing | sound |

Our guess is `reachBack` in the spool's `lacks.go`. It gives the stream a history, which the catalog applies only to terms that have the stream. We did not find out why the first restart matters.

The guess was right, and [that bug](bugs/lost-first-samples-miss-an-ended-term.md) is fixed. The guess about 8200458 was wrong: see [its cause](bugs/lost-samples-after-a-target-has-left.md).

## Seeds from 8300001 on

We began 1,200 at ce7dd425 with the [mend of a short target's sum](bugs/lost-spool-took-a-short-targets-up.md), with schedule 1 and in no order. We stopped after **865, of which 16 failed**.

| seeds | class | traced |
|---|---|---|
| 8301010 | a wrong answer, and refused readings | [Mended](bugs/later-backup-ends-an-added-sum.md) |
| 8300520 | kept readings are not sent again, after two lost clusters and a lost spool | Open, as `second-loss-cedes-kept-readings.list` |
| 8300409, 8300519, 8300667, 8300807, 8300930, 8300934 | a term goes to a stand-in | no |
| 8300511, 8300878, 8300922, 8301097 | a hole where nothing was lost | no |
| 8300431, 8300494, 8300811, 8300874 | a refusal after the healing | no |

Seeds seldom put several changes of a relay within a minute. About 900 short random lists that mixed only those, with lost samples and spools, gave eight wrong answers or bounds; a seed in 865 gave one.
Two of the eight are the listed case of a job whose samples are all lost. In one, an operator retired a stream whose relay had no link. The other five led to mends.
One more list ends with 3 readings in a tail where there were 2 before a restore, which [was a double count](bugs/hold-outlasts-a-short-term.md): `start r1`, `wait 25s`, `exporter e1 node down`, `series r1 both`, `wait 12s`, `series r1 queue`, `wait 7s`, `flag-label r1 z`.

## Seeds from 8400001 and 8500001 on

With schedule 1, 5 of 310 seeds from 8400001 on failed at 2957702a, and 6 of 600 from 8500001 on at d6e32565. That is **11 of 910, or 1.2%.** No mend between the two explains the difference.
We also played 15 failed seeds of the last batch again, and 14 still failed. A class without "short list" comes from the seed's list and failure alone.

| seeds | class | state |
|---|---|---|
| 8500590 | **a wrong answer**; short list | [Mended](bugs/restart-forgets-a-target-that-was-down.md) |
| 8300878 | a copy across a handover; short list | [Mended](bugs/copy-across-a-handover-leaves-a-tail.md) |
| 8300409, 8300431, 8300519, 8300667, 8300807, 8300934, 8301097, 8400019, 8400211, 8400226, 8400262, 8500447 | a producer changes, and its term cannot be put where it belongs. 8400226 has a short list: `fill-quota`, `series a2 queue`, `plan a2 2m` | open, and listed |
| 8300511 | an old spool and a target's new label retract its earlier sums; short list: `copy-spool r1`, `zone e1 east`, `old-spool r1` | open, and like `dead-target-retracts-an-old-spools-sums.list` |
| 8300922 | an old spool has half of a twin's first scrape, and that twin then rests. The sum waits, and the log names `--replica-label`; short list | open |
| 8300494, 8300520, 8500354 | like `later-backup-brings-back-a-refusal.list`, `second-loss-cedes-kept-readings.list` and `handover-outruns-the-first-reading.list` | open, and listed |
| 8300811 | the operator voids time that a full quota has kept undeclared | perhaps the world's fault. Nobody else has looked |
| 8300874, 8400102, 8500104, 8500522, 8500535 | a refusal, a reading that is set aside, a renamed machine, and two holes | not traced |

About half have one cause: terms are only appended. A spool cannot mend that. The catalog would have to move a term's end back, and so would every merge of a backup that has the later end.
We did not try that, since [the last attempt](bugs/labels-before-a-planned-term-get-a-stand-in.md) traded wide answers for wrong ones. It is what stands between this rate and one well under 1%.

## Seeds 9100001 to 9101000, at a385004c

Sixteen fail. None says that an acknowledged reading is gone. Only the first two were shrunk, and no cause was traced. The first five also fail at 4fd1e827, before totals were stored; the last two of them by another promise.

| seeds | the broken promise |
|---|---|
| 9100482, 9100723 | **Complete means equal.** They are the open lists `second-relay-after-a-void-lacks-time` and `replaced-spool-forgets-a-brief-label` |
| 9100991, 9100699 | **What is certain is true.** A term lies under a second name, so `unless on (machine)` does not match it |
| 9100067 | Counts never go back: a complete cell became a tail |
| 9100279, 9100662, 9100990, 9100666, 9100681 | A term lies under a second name, and two of them refuse a question for that |
| 9100011, 9100270, 9100770, 9100206 | A reading that was not lost is a hole |
| 9100618 | A restored node has another `missing` |
| 9100034 | A restore fails |

### Traced

Each was shortened, and its log read. Somebody who did not write them has read the changes to the world, and agrees.

| seeds | cause | state |
|---|---|---|
| 9100482 | The relay got another sum while its machine was voided. A stream that starts in a void has no level until that ends, and the world expected 0. The list's first description, a second relay, was wrong | the world's fault |
| 9100723 | The agent never ran with the label: it was stopped at once, and got a new spool. The world dated the label from that loss, and not from the next start | the world's fault |
| 9100991, 9100699 | The join was right, and was answered under a stand-in's name, as the manual says. The world now holds such a series against its machine's truth | 9100699 still has its stand-in |
| 9100067 | [A refusal kept the version](bugs/refusal-keeps-the-version.md), and then [a label went to a stand-in](bugs/labels-wait-for-room.md) | mended, as is 9100662 |
| 9100990 | It had become **a wrong answer**: [a term after a take-in](bugs/term-after-a-take-in-passes-for-off.md) | mended; a stand-in stays |
| 9100618 | [The order of two tails](bugs/order-of-tails-changes-missing.md) | mended |
| 9100034 | The restore named `--trust-pauses`, which the world's operator gave only for another refusal | the world's fault |
| 9100270 | **An acknowledged sample was dropped**, [at a restart in a scrape](bugs/restart-in-a-scrape-drops-a-handed-over-sample.md) | mended |
| 9100770 | [A silent machine's tail](bugs/backlog-leaves-a-silent-tail.md) | mended |
| 9100011 | The sender lost stale markers, so sums wait for `ends_after` | open, and listed |
| 9100206 | A stream goes to `--series` as the spool is lost | open, and listed |
| 9100279, 9100666, 9100681 | A label comes before a term that is already declared | open, and listed |

Shortening misled us twice: it keeps to a promise, and drifted to another bug that breaks the same one. `-like` now keeps it to the failure's words.

## Seeds from 9200001 on

All ran with schedule 1 and in no order, and each batch was stopped early. The seeds of a row were fresh for its program.

| seeds from | program | played | failed | wrong answers that were new |
|---|---|---|---|---|
| 9200001 | c3b05317 | 607 | 13 | [A restore reopened an empty term](bugs/restore-reopens-an-empty-term.md) |
| 9300001 | with about half of the mends | 503 | 7 | [A target that returned at its own end](bugs/target-that-returns-at-its-end-passes-for-off.md) |
| 9400001, 9500001, 9600001 | with all mends of the product | 768 | 10 | none |

That is **1.3% after the mends, and 1.8% before**, with the 1,000 above. The aim of under 1% is missed, and so few failures cannot show that the rate has fallen at all.
None of the last ten has a wrong figure or a lost reading.

| of those ten | class |
|---|---|
| 4 | A label changes before a planned term, or beside another change, and gets a stand-in |
| 3 | A stream goes to `--series` as the spool is lost. One scrape's sample lies in a substitute, where the stream counts in its place |
| 2 | After a lost cluster, a refusal names a mend that the world's operator does not give: `--one-machine`, or `vouch --refused-at` for a spool that is lost |
| 1 | The world did not know a right refusal, and now does |

About 550 short lists that mixed only a producer's changes gave four failures, all of them holes or stand-ins.

**Stand-ins.** We weighed two designs, and built neither.

| design | why not |
|---|---|
| A term between two others | Every merge of a backup that has the later end must undo it. The one place that already shortens a planned term gave this batch's wrong answer |
| Count a stand-in as a part of its machine, as a substitute is | The machine's own time is retracted there, and nothing tells the spool's retraction from an administrator's. False readings would then count in complete totals. The spool would have to record its retractions as a kind of their own first |

## Seeds 9700001 to 9701000, at e2d6d9ab

**Sixteen fail, so the aim of under 1% is missed.** None says that an acknowledged reading is gone. The six that broke a promise about figures or names were traced.

| seeds | cause | state |
|---|---|---|
| 9700986 | **A double count:** [a copy beside a moved machine's backlog](bugs/copy-doubles-a-moved-machines-backlog.md) | mended |
| 9700698 | The answer itself followed the manual. But it showed **a wrong bound:** a count by machine took `refused@SITE` for one machine | mended |
| 9700550 | `in_tail` grew at a take-in, while `missing` fell and the bounds held | open, and listed |
| 9700398 | A restore renamed a machine, which is a tail until it is retired | open, and listed |
| 9700354 | The world held a group against another site's stand-in | the world's fault, and mended. A second reader agrees |
| 9700103 | The world's operator vouched that refused readings are lost, and the world still demanded them | the world's fault, by one reader's judgement. It still fails |
| 9700619, 9700753, 9700786, 9700840, 9700849, 9700891, 9700975 | By their failures alone, a term went to a stand-in | not traced |
| 9700078, 9700230, 9700918 | By their failures alone, a hole where nothing was lost | not traced |

## Seeds 9800001 to 9800400, on the final code (e5e9563e)

Five fail. The two about figures fail before the last mends too.

| seed | cause | state |
|---|---|---|
| 9800318 | **A wrong answer:** an agent connects between the restores of two backups, and time that its spool has dropped counts as retired | open, as `later-backup-retires-a-returned-machine.list` |
| 9800266 | The world holds a group without readings against `refused@SITE` | the world's fault, by one reader's judgement. It still fails |
| 9800135, 9800147, 9800399 | A hole, a stand-in, and a command for a machine that is not declared | not traced |

So each thousand seeds still finds two or three wrong answers that are new, all of which take several faults or changes at once. There are surely more.
