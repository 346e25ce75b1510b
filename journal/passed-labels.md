# Passed labels

Three rounds of patches to `--pass-label` each brought regressions. So I first wrote `TestTotalsByPassedLabelsHoldWhatWasScraped`: senders log
every sample with its labels, and each total by each label must contain the log's, slot by slot. The patched code gave wrong bounds for 25 of
its first 36 senders, and refused the questions of two more.

## Why patches could not work

The relay had one present value for each machine, and changed it as requests came. Nothing looked back, and nothing checked where a reading ended up.
But old and new labels are different series, so they come through different queues, in any order.

## The design

1. **Facts.** For each stream and each `up`, the relay keeps the runs of each value (`shown.go`). Their order of arrival does not matter.
2. **A function.** The machine's values over time are worked out from those at the end of each transaction.
3. **One way forward.** A change begins a term in the first slot that no source has used.
4. **One check.** For all time that a change or a late sample touches, the spool is told under which labels each source must count. It compares that with the
   listing. What would count otherwise is retracted, and goes to a stand-in (`spool/relabel.go`). A later stand-in overrides an earlier one.

At first a pair of senders shared their runs. Twelve of 67 pairs then kept an old value, since twins that are reloaded apart overlap like series that disagree.
Each sender now has its own, and one that is new takes over those of any other.

A stand-in's targets fix only `job` and `instance`, so they take scrapes with any other labels.

## What the test then found outside the relay

- A machine that was declared and relabelled twice in one go took its first term for its latest, so a value that came back was skipped.
- A target's term wrote its flags back over those of a later spell.
- Scrapes with earlier labels waited for an outlet that they could never get.
- A stretch was closed at only one seam, and at none if a late sample joined it to the next.

## Not built

| what | why |
|---|---|
| A hole for every sample that differs from its machine | Two jobs may disagree for good, which is documented. One of them would never count again |
| Stand-ins that are all tail | Simpler, but their samples would count in no answer |
| Holding readings until all the sender's queues have passed | Totals by the new value would be complete without the machine meanwhile |
| Leaving passed labels off targets, so that a change takes one term and not two | I wrote it and took it out unrun. A copy, a new spool and an earlier release all declare targets with them, so each would have begun a term |
| A seam for each stream under other labels | It alone would make a shared slot complete. A machine would have two sets of labels at once, which the inventory rules out |

## Cost

A request rewrites one note for each machine that it names. `BenchmarkPassedLabels` with two labels went from 10.8, 10.1 and 10.6 ms to 12.9, 14.2 and 16.4. With none it stayed at about 6.4.
 A change in a used slot leaves a stand-in, also at a new machine whose first job lacks the label.
A value lapses only after two minutes of the relay's own time, so it outlasts its job in a backlog that has no marker.
Samples that are overtaken by more than a day of their machine's, or by 64 changes, no longer change its labels.
