# The main job

## The problem

An archive like this can be made fast at several things, and they pull apart: taking readings in,
keeping them small, dumping them, answering questions. One had to be named, so that every trade-off has
a judge.

## The choice

The main job is **answering history questions, with bounds and the per-source report, while live
readings arrive, backlogs flush and a node fails**. The number that matters is the 99th percentile of the
wait in each class of question. The second is how soon a live reading is saved and visible.

| other candidate | why not |
|---|---|
| readings taken in a second | 40,000 machines with five metrics make 6,667 a second. The first working version already took 73 million a second, and a two-hour backlog is 48 million. More would help nobody. |
| bytes a reading | All 90 days are tens of gigabytes a replica with any decent encoding. It is kept as a goal beside other stores, and gives way where scanning needs it to. |
| the median wait on an idle archive | It hides what users complain of: the archive is asked most when a link has just come back or a node has died. |
| one showcase query | "Every site, hourly, a week" can be answered from a table made for it. Dashboards ask for ranges that end now, with steps like 83 s. |

## What the choice showed

The first working version answered the showcase query in 66 ms, and every class met its goal in the
median when asked one at a time on a week of history. Under the mix at full size the same version ran out
of CPU, and most federation-wide questions timed out ([baseline.md](baseline.md)). Any of the other
candidates would have called it finished.
