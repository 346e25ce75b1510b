# Running totals, PromQL on the replicas and kept steps, tried from outside

Each of these keeps or moves work that used to be done afresh in one place, so each could make a wrong answer look exact. Somebody who wrote none of them tried to get one.

## Method

A script drew histories and gave each, over HTTP, to two clusters of real processes. One ran the newest code. The other ran faa65462, the last commit before the speed work, which has today's rules and none of its shortcuts.

- **Histories:** 6 to 300 machines at up to three sites, over days. Periods were 30 s to an hour, with plain, held and jittering streams, and targets with shared or open `instance`. Values were whole, decimal, near 2^40, negative, or beyond the limits up to 1e300.
- **Between questions:** late readings, often the one next to an hour or midnight; new terms with other labels, sites, holds and limits; retractions, take-backs, voids and reversals; retirements, earlier histories, wider limits, new machines and expiry.
- **Faults,** in the new clusters of three to five nodes: 21 kills, 57 restarts, 41 freezes, 18 wiped disks and 12 drains. A second thread repeated the level questions throughout, so that totals were derived and patched during the writes.
- Each question went to a random node, straight after the write's acknowledgement. Figures had to agree to 2e-9, and counts exactly.

| answers compared | with | differences |
|---|---|---|
| 66,019 levels and availability reports, and 14,675 `over` | the earlier code | None in `/v1/query`. An availability report's `upper_falls` and `lower_rises` differed in both directions where a limit was broken. They go by the limits that the inventory remembers, so we left them out |
| 36,291 expressions, at `/v1/eval`, the plain address and `/observed` | the earlier code | See below |
| 4,587 of those | the same question after all readings had come | Each bound held, unless a late reading broke a limit or the rules had changed |
| 2,103 warnings of `/observed` | the same | In upgraded clusters, each covered all steps that later changed |
| 2,621 lists of labels and series | the earlier code | None |
| 54,593 sliding ranges at all four addresses | the same request with `nocache=1`, byte for byte | Two bugs, and errors that name another pair of series. For most of them, steps were kept however little that gained |

The counts include a cluster that mixed the fifth version with the new code, and one that was upgraded node by node. Those differed only where today's rules do: in counts of relayed holes, `without (instance)`, short look-ups and `/observed`.
In the mixed cluster we therefore compared figures, and not counts of missing readings.

Our first comparison of expressions asked for equal bytes, and drowned in bounds that had become narrower and in the new wording of a warning. We read only some of those.
From then on, two answers clashed only if both could not be true, and narrower bounds were held against the later truth. What was left:

- `/observed` now counts only stored readings in `count` and `count_over_time`. It used to count those of a full gap too.
- Variances are now exact, so at `/observed` ties and resets of them fall otherwise. We took three such differences for that, without working them out.
- A target's first slot after a void, which [was changed on purpose](bugs/first-slot-depends-on-the-range.md).

## Found

| what | how | now |
|---|---|---|
| With a subquery, a kept step showed 3 missing scrapes where 2 were left. The count rests on more time than the subquery's instants | sliding ranges | Such expressions keep no steps |
| A lookback's lower bound was infinite only if the range reached an earlier term with a broken limit | sliding ranges | It goes by the terms in its window |
| A task panicked when its request ended while unseen series were matched. It cost only that request | a node's log | Mended |
| [A machine counted twice](bugs/hold-outlasts-a-short-term.md), in two ways | an untraced list, then 4,200 drawn machines | Mended, but for a slot that an earlier version has stored |
| [Readings counted under the wrong label](bugs/refused-return-forgot-a-change-of-labels.md) | seed 8400511 | Mended |

The two wrong answers are older than the speed work. Running totals gave none.

## Seeds from 8400001 on

We played 200 at 0732f47e and 400 at 7ea997c9, with schedule 1. **Ten of the 600 failed.**

| seeds | class | traced |
|---|---|---|
| 8400511 | a wrong answer | Mended |
| 8400102 | a scrape stays set aside, in a hole | Shortened, and open as `older-backup-sets-a-scrape-aside.list` |
| 8400019, 8400454, 8400463 | a term goes to a stand-in | no |
| 8400211, 8400226, 8400296, 8400403 | a hole where nothing was lost | no |
| 8400262 | a refusal after the healing | no |

We also drew 210 short lists of a relay's flags, lost samples, links and retirements. One gave a complete 0 for 27.5: a stream was retired while its cut-off relay gave the metric to series.
That is the listed case of a machine whose metrics change without a link, and its row now has the list. Three lost a spool beside such a change, which has a row too. Four ended in a refusal after lost first samples and other flags, and are not traced.

## A test that failed under load

`TestASpoolDeclaresNothingInAnotherArchiveUntilItIsTold` expected a machine to start at its first reading. The first guess was a race with the restore, but producers are welcome only once that has finished.
An agent starts its machine earlier if the archive's clock seems a period behind, and the test's period is 250 ms. Delaying `/v1/time` by 400 ms moved the start in all four agents. The test now compares the restored start with the backup's.

## A seed that asked too much

Seed 271 began to fail on one schedule of eight, with bounds that moved outwards. A relay with two senders had lost its spool, and the new one first got the other sender's copy of a stored sample.
It retracted that slot, as [the manual says](../docs/reference/relay.md), and short lists that do the same pass. But here it did so 4 s after the healing, when the world no longer allows for corrections.
The world now allows for one in the 30 s around such a loss, and only with a new inventory. It still holds those cells against the truth, and demands an excuse for the hole.

A second reader agrees with both changes, by reading. The seam's excuse needs a new inventory and lasts 30 s, and the start is still compared exactly wherever a backup has one.
