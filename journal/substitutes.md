# One way to count for all that was set aside

## The problem

A reading counts only in a term that has its description. Nine known issues were ways in which no such term could be had: somebody else had begun one, a quota was full, a metric had changed hands twice, or an archive was lost in between.
The readings were then set aside, and counted in no answer. Each earlier mend found a term for one more cause, and the next seed found another. The world excused every seed from one promise for it, and 5 of 400 fresh seeds failed another.

## The options

| option | why not |
|---|---|
| Let write tokens backdate | Done, and it ended the commonest cause. Eight open lists still failed with it |
| Put terms before others, in the leader | That is the redesign of descriptions, which would break even in size |
| Fill the `uncounted` tail | It serves only added metrics. After a dropped selector the target is a hole beside the readings, and its lower limit counts twice |
| A stand-in machine | Totals stay incomplete, and the readings are answered under another name |
| A void with a replacement | It is the right shape, but would let a write token hide stored readings |
| Copy from `target/NAME/aside` into a bounded target | That has lost the scrapes' numbers, their selectors and whether they were whole. An end cannot move, so a stretch that is still growing needs a target for each batch |
| **A substitute, and a correction that takes it in** | chosen |

## The design

- The spool sends a whole reading that has no place, with its own numbers, to a source of the same machine that is described as the reading was taken. That counts in no question, so any token may declare it, for any time. The cause does not matter.
- `POST /v1/corrections/take-in` has a node find where a substitute is whole and its rivals have only holes, and record that as a correction. The caller names no time, so a write token can only fill holes.
- `Catalog.Counted` gives each metric of that time to one source, by the declarations alone. So no later restore or copy can make anything count twice.

A stream's substitute is a stream, and no target with one series. Otherwise a sum would lose its list of summed labels, and a question by one of them would be answered wrongly.

A target yields only the metrics that its substitute gives. Hiding it whole would make a dropped selector's metrics complete, but would also hide what a later copy puts there.

Series take the place of a stream only if the spool knows that the stream was dropped then. Otherwise a pattern that allows the stream's name would turn a lost reading into a complete nothing.

## Wrong guesses

- That a source with the substitute's own description should win. A later resumption gave the target that description, with a hole where the substitute had the readings. It now yields, like any other hole.
- That the time of a scrape tells under which flags it was taken. A backlog is taken long after its time.
- That a stream which never got its term had set its readings aside. They waited in the spool for ever, and the world had taken the target's scrapes for them.

## Results

Seven open lists pass, and so do the seeds 7310104, 7310136, 7310148, 7310190, 7310374, 931722, 940326, 940620 and 940680. All had this one cause. The world now demands that each such reading is in a question's answer.

Two more seeds had needless holes, and nothing set aside. In 7310098 a write token changed the site and a label without a link, and got a stand-in. It passes since such a token may backdate.
In 7310395 a label changes before a planned term. That is the open list `labels-before-a-planned-term-get-a-stand-in`: the readings count under a stand-in, beside a hole.

On three real nodes, an agent with a write token changed its selectors three times without a link, and an administrator then began a term. All kept and added metrics ended complete and exact, and so did a rate across the changes.

## What stays a hole

Marks are not copied, so a relay's level is unknown from the last reading of a stretch to the next term. Readings in a stand-in's time, of a disputed name, or of a scrape over the default quota are only set aside. So is all while some node lacks the fifth set of features.
A sample that was selected as a series, in a scrape that a restart cuts in two, does not reach the stream that takes its metric over.
