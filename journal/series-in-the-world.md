# Series in the seeded world

Targets, their store, their questions and their feeds were built side by side, and each was tested alone. This puts them into [the world](seeded-world.md) together.

## Choices

| question | chosen, and why |
|---|---|
| the truth | Nine series that are a function of the step, as a stream's value is. Five take turns by the minute, so some are born during a cut link. Sound scrapes often reach each limit, or a bound that is too narrow would pass |
| a group that is not listed | It is checked as if the unseen series that it fits were its own, and is remembered under its own name. So "a group that appears later lies within the unseen one" needed no check of its own |
| a broken limit | No bound can allow for a scrape beyond its limits that nobody has stored. Such time has no truth until the scrape is shown. From then on its term must list the breach |
| stream and series | The queue is either, by the flags, and has one truth. So a handover that drops a machine or counts it twice fails the old checks |
| expressions | Prometheus's engine runs on the truth. Writing each expression's truth by hand would have allowed only a few |
| stored levels, expiry, salvage | Five live targets reach none of these. But a history can now be scrapes, which took 70 lines and kept all its checks |

Half of the seeds have series. A seed took 8.6 s of processor time before (the first 64), and takes about the same now.

## What it found

Seeds alone found one bug in the first hundred. The others came from about 500 lists made of 30 templates, each a change of `--series` beside a loss. Two templates then became plots, and the new seeds found three more.

| bug | harm | test |
|---|---|---|
| A gap that begins where readings wait is listed like retracted time. A backup dropped it, and the restore made it a pause. Streams had this too | a wrong figure, complete | `TestAGapInWaitingTimeStaysOpen` |
| A spool declared a lost term again without the end of the stream before it. That was refused, after the earlier term had been ended | the same: the machine counted as off | `handover-is-lost-with-old-disks` |
| A merge united the `left_out` of two targets | the same: the backup's series vanished | `new-spool-has-a-stream-for-the-series` |
| A restore joined terms that differed only in their targets | the same | `handover-passes-for-no-change` |
| A target went on leaving out a stream that had been retired | the same | `stream-is-retired-before-its-handover` |
| A restore, or a spool's audit, put scrapes into a later term that allowed more metrics. Both were found by reading | the same: series were certainly absent | `TestNoScrapeIsRestoredIntoATermThatSelectsMore` |
| A kept scrape of a lost term was passed over | a lost scrape | `kept-scrape-of-a-lost-term` |
| Samples that are set aside stayed in the spool if later ones had gone first, or if `machines change` had given their target a period | missing samples | `samples-are-set-aside-before-the-first`, `period-of-samples-that-are-set-aside` |
| Readings that are sent again one by one left a tail where a run ended | a needless hole | `renumbered-readings-cross-midnight` |
| No question could count a target's scrapes, so `holes` and `retire --silent-for` failed | a stop | `silent-target-is-retired` |
| A pulled file of over 32 MiB stayed if the disk was too full to install it, and so kept it full | a stop | `TestALargePullSurvivesAPowerCutAtEveryStepAndAFullDisk` |

Most have one cause. [A target is a stream](targets-are-streams.md), so every old comparison of two streams compiled, and went on looking at the period and the hold alone.

## What held

No list found a wrong bound, a wrong ruling or differing bits in the questions, the expressions or the store. That includes 100 histories of scrapes with jitter, late writes, damage, merges and expiry.
A large pull survives a power cut at each step, on the disk in memory. A merge survives an index, a peer's file, a salvage, an expiry or a move in its middle. `Audit` need not cover samples: only conversions call it, and older files have none.

Five planted bugs each failed a list of at most five lines: ingest notes no breach; the spool drops a flood; the relay takes half a scrape for a whole one; an unseen series is not marked; a restore drops the last scrape of each run.

## Wrong guesses

- In PromQL a scrape counts from its own time, and not from the start of its slot as a stream's reading does. The world's subquery had to sample at the ends of steps.
- With `over`, the bucket of a handover has the stream and the series as two sources. A sum of series cannot be told to be the stream's successor, so the manual now says so.

## Left out

The relay's own `--scrape`, `--whole-after`, histograms, rates, the daily quotas, and a target that is removed. After a restore, the gap in waiting time is a tail without its count.
