# What a feeder has seen, and what is declared

A dropped sample leaves a hole by itself only within a declared source. Most wrong totals came from time for which no source was
declared, or one with other labels. Two rules end that kind:

1. Whatever a feeder has seen lies in a listed source with the same site, labels and metrics, or its time shows as unknown.
2. All that a spool or a backup remembers is listed again, was undone by a later correction, or is reported and shows as unknown.

[The first mends](spool-remembers.md) built them in pieces, each with its own record and its own comparison. What still went wrong fell between those.

## One comparison for each rule

Both are pure functions in `internal/feed/listings`.

| function | returns | used for |
|---|---|---|
| `Uncovered` | the parts of some sightings that a listing has no place for, each with its reason | a spool's histories, waits, returns and refusals, and the check that ends a copy or an import |
| `Compare` | what an earlier listing had and a later one lacks, field by field | a spool's declarations after a loss, and the sentences of a restore or a prune |

## One record of sightings

A source's `seen` replaces `ran`, `dueSince`, `additions` and `unplaced`. A sighting has a span, a target and one of four grades: due, unsaved, scraped or refused.
Scrapes are noted in the commit that takes them, so it no longer matters which code drops one. The doubt about a refused declaration is what `Uncovered` leaves.
That ended four gaps at once, which all came from working the doubt out of whether a source was live.

The design went further than I built:

- **Spells stay a record of their own.** A spell is a request with an order and a contest, and no span. Its time becomes a refused sighting when its term is refused.
- **Entries leave no sighting of their start.** Voided, handed-over and dead machines' entries would each have needed an exception.
- **Tails are still planned by `uncounted.go`,** since some take over from a stream that covers the time now. `Uncovered` checks what is left after a refusal.

## Labels at their true time

I deleted the rule that let a prompt change begin up to 10 seconds late. It had hidden three other faults, which the world then showed as holes or stand-ins:

- a machine's sources chose different first slots, and one saved a reading beyond the end that another asked for;
- the other sources knew of no seam, and left a tail on each side of it;
- a new spool asked for a slot that the lost one had used.

For a passed label, the design was to hold the machine's readings until the old value had been silent for an interval. But totals by the new value would be complete without the machine meanwhile.
The relay now tells a change from a disagreement at once: it is a change if a series that had the value shows another.
My first version of that had three regressions, which an outside test found within the hour. Each took a disagreement for a change: after a restart, between series that look alike, and from a late twin.

## A seam for one stream

A term is the whole machine's, so it cannot be backdated once any other stream has a later fact. A stream that has ended can now resume in a later term before that begins.
The inventory nearly had this, for tails. The new field only lets that time take readings.

The spool ends a target at its first scrape with another description, and asks for one term for each change. A write token's scrapes wait for an admission, unless they only have more metrics.
Those are trimmed as before, so that the old metrics go on counting.

I weighed two ways that need no new field:

| way | why not |
|---|---|
| Fill the uncounted tails with the scrapes | Holds are cut and carried over only between sources of one name. A relayed target would count twice at one end, and as off at the other |
| Hold all the machine's readings, and backdate its term | It fails when a sibling has been sent, which is the usual case at a relay |

What went wrong on the way:

- **A target gave up a metric before a stream took it over,** and the total was a complete 0 between the two. `TestTheTruthOutlastsChangesOfFlags` found it. Such a target does not resume.
- **The relay gives the second scrape with new labels before the first.** So it now tells the spool since when it has seen them.

## A wrong guess

Two lists had bounds that missed a sum just after a seam. I put both down to the spool, and an earlier fix was undone for one of them. Every declaration was right.
[The fault](bugs/added-sum-begins-late-after-a-restore.md) was one condition in the code for levels. Printing each declaration with its reply showed that in minutes, after reading had not.

## Not built

| what | why |
|---|---|
| Complete totals beside a stand-in | Voiding the name's slots is not enough. Holds would not carry between the two names, a stand-in's readings have an epoch each, and a matcher on `machine` would get a complete 0. Each of those turns a hole into a wrong answer if it is missed. I did not try it |
| Labels that the third version's spool forgot | They need a way to name a stand-in's labels, and so the row above |
| A resumption behind somebody else's term | The stream's end would have to move, and an end never does |
| A doubt about a lost stream that the spool has never fed, and may not declare | Nothing would end it when the import is repeated. It is logged |
| Comparing a machine that is listed with another start | It passed for a namesake, [until later](bugs/redeclared-machine-passes-for-namesake.md) |

One lead was no bug: a token of a machine's new site can retract its time at the old one. The same producer sends that time's backlog, and must be able to take back what it wrote.
A retraction only makes time unknown, and an administrator can take it back.

## Cost

A relay with a write token needs `lacuna machines admit` after each change of labels. Inventory records have one more field, and a backup program of the fourth version is refused
once a stream has resumed, since it would miss the readings from before the term.

Three runs of each, in turn, on 32 cores with nothing else running. They include others' changes of the same days, and I did not measure the mends one by one.

| | before | after |
|---|---|---|
| `BenchmarkUpdate`, ms | 2.43, 2.60, 2.39 | 2.22, 2.19, 2.13 |
| `BenchmarkPassedLabels` with none, ms | 7.23, 5.37, 5.56 | 5.63, 5.59, 5.70 |
| with two | 8.86, 6.96, 8.02 | 7.97, 7.56, 7.50 |
