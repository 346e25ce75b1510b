# Targets that fit their series

After [the first mends](the-past-is-covered.md), seven bugs of the copy were open, and each patch for one had broken another.

## The common cause

A target's labels and profile are a claim about all its series. The copy guessed that claim from one scrape a day and from today's selectors, and then also used it as the
target's identity. So a wrong guess stored wrong labels, and a better guess in a later copy no longer knew its own targets.

| | before | now |
|---|---|---|
| which labels series override | one probe a day, within the range | the old archive's index names suspects in all its time, and only those are read |
| which listed target is this one | that with equal labels and profile | that whose labels are equal but for overridden ones |
| what it is given | the whole scrape, or nothing | the scrape cut to its profile, if those series have its labels |
| the other metrics | a tail for good | an addition, `target/JOB/added@TIME` |
| scrapes that no longer fit | stored with the label given back | a new term, or else a tail without the label |
| what is left over | the copy's own comparison | `listings.Uncovered`, once for additions and once for tails |

An addition names each of its metrics, even if a pattern selected them. Two patterns cannot be shown to be disjoint, and an overlap would count twice.

## The test came first

`TestRandomHistoriesOfRealTwins` got varied histories: series lose and regain a label of their `up`, a passed label is on the `up` alone, a late metric has its own value for a label, one exporter has two targets,
copies select more and more, and the old archive grows between them. Of 60, 37 failed before the change. The first version of the change still failed 10, and 13 of 200 after the next mends:

| fault | class | mend |
|---|---|---|
| the other twin saw a change of labels a slot apart, so an addition ended off its target's seam, and was held into the next machine | wrong | additions take the seams of their target |
| a term that an administrator had begun passed for a relay's, so scrapes that did not fit got no tail | wrong | they get one wherever they leave a hole |
| a machine's time under other labels ended at its last scrape, some seconds before its term | wrong, and older | it ends with the range or the term |
| each cut between two sources cost up to an interval | hole | listed targets reach back, also narrower ones, and no metric's time is cut where another's is |
| each outgrown target began a term of its own | hole | the first term takes them all |

Two failures were the test's. An old archive that has yet to show a label or a metric cannot be blamed for it. And a level is unknown from a seam to each source's first reading, so varied histories need not be complete for one hold after a seam.

## Dropped on paper

- **Targets with only `job` and `instance`** need no survey of labels at all. But one machine's hole then makes every rack's total incomplete, and each relay begins a term at its start.
- **Additions without an end** behave just like a first copy. But they stay a tail for good once a relay takes the wider selectors. With an end, they held up `retire --at last`, which now closes them.
- **Additions for series that lack a label.** A relay may have stored those very series under the label, so they could count twice.

## What stays unknown

`TestKnownIssuesOfTheCopy` expects these three to fail.

- **Beside a relay that scraped at other times.** The relay has vouched that nothing was taken for most of the step after its last scrape, and the old archive's next scrape comes after that one's hold. Only a false time or a false pause could fill the slots between.
- **Labels that changed within a term that has ended.** An addition could take those scrapes, if the outdated target were given a pause. But a relay's backlog may still fill that target, and would count twice. It was not built.
- **Two additions with different metrics** cannot be one source, and a source is unknown until its first scrape. Two of 260 varied histories ended so, and the other 258 passed. Of 500 more, five had a hole where an addition begins at the edge of a copy's range, and one [a wrong total](bugs/short-end-of-a-misfit-passes-for-a-turn.md). All of 200 more plain ones passed.

## Costs

Each job and label takes two questions to the index for each month, and one more for each of its values. The daily probe is gone.
A job whose recording rules are selected, and lack a label, has those series read twice. None of this was timed.

## What a tester found

Nine bugs, of which four were new: [an addition was a second series](bugs/added-metric-is-two-series.md), [comments hid zones](bugs/title-with-city-or-offset-is-read-as-utc.md), and two refusals.
The random histories have constant values and ask only for levels, so they cannot see what joins sources into series.

One lead is open. Beside a live relay whose target was relabelled without a link, 2 of 14 copies ended with a conflict at the time of that change: a run's epoch "would overlap another".
The slot may be listed as a tail though it lies within the relay's epoch. It did not come again in 113 copies beside 30 real relays that took remote write, before, during and after such an outage, with and without `--pass-label`. An empty epoch within a tail does not cause it either.
A relay that scrapes was not tried.
