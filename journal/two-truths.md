# Where two truths send the same bytes

These wrong answers have no fix that we can see. In each, two histories give every program of Lacuna the same input, and have different true totals.
An archive that is right in both must call both incomplete. One of each pair is plain use, so no answer would ever be complete.
The argument ends as soon as any program has been told: each is then an ordinary bug. [The known issues](../docs/known-issues.md) link to the scripts.

| script | the history that is answered wrongly | the plain one with the same bytes | what would tell them apart |
|---|---|---|---|
| snapshots-of-one-instant-serve-the-past | All replicas are put back on snapshots of time T, and rebooted | A power cut at T | Something outside the disks. A producer's receipt is that, once it comes. To demand one after every power cut would stop archives that have no live producer |
| missing-grows-after-declaration | A machine runs before it has ever had a link | There is no such machine | Declaring it first. To refuse its readings later would keep `missing` down, and the wrong total too |
| lost-spool-alone-knew-machine | The same, and its spool is then lost | The machine was installed later | The same |
| unheard-target-is-not-in-sum | A sender loses a target's first scrapes whole | The target was added later | A list of targets, which remote write does not have. The relay's own `--scrape` has |
| `TestOpenATargetThatIsAwayPassesForRelabelled` | A second target of one job and instance begins while the first is cut off | The first has got other labels | The first one's backlog |
| lost-first-samples-pass-for-filter | A sender has lost all samples of a job so far, but for `up` and the count | A filter drops them, and the job has no such metric | A whole scrape of that job, after which the time becomes a hole |
| undeclared-sum-passes-for-series | A stream is a recording rule's sum, and is asked by a label that it lost | It is one series that never had the label | A declaration. To refuse every label that a stream lacks would end `by (gpu)` wherever one machine has no GPU |
| step-beyond-hold-passes-for-pause | A producer reads less often than the hold that was declared for it | Its machine is off between the readings | The producer stating its hold, as the agent and the relay do |
| whole-vm-copy-passes-for-cut-off-original | A virtual machine is copied whole, and its original is cut off | It was rebooted | The original's link |
| early-vouch-lacks-move | A machine moves after the last backup, and the restore is vouched for before its agent connects | It died at its old site | That agent's link, or repeating the move before the vouch |
| `TestOpenATargetThatIsAwayPassesForRelabelled` | A second target of a job and instance begins while the first is silent | The target got new labels | The first one's backlog |

## What the fourth version did not record

**Which machines a relay feeds.** Its declarations named no feeder. We tried to doubt every machine without one, but a user's program never says that it has been heard, so questions by label stayed refused. That relay no longer runs beside this version.

**When its flags changed** (`TestOpenAnEarlierReleaseDoesNotDateItsFlags`). Of a declared machine, its spool has a checksum of the labels that were last applied. A start with others and no link leaves that as it is.
So the spool is the same if the labels changed at a restart in its backlog, at the upgrade, or there and back.

We tried to call the backlog's labels unknown wherever the checksum differs at the first start. That cannot see a change there and back. It also hits whoever changes a label with the upgrade while one reading is unsent,
and [nothing ends that doubt](bugs/forgotten-labels-stay-unknown.md), so every question by label over that moment would be refused for good. `TestASpareNameIsRetiredUnderOtherFlags` failed too. We undid it.
A change of site does leave a trace, since the spool begins a new epoch there. We have not tried to use that.
