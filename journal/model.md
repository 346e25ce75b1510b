# The model: anchors, two kinds of hole, and hard bounds

## The problem

With half of a site's machines silent, an ordinary time-series store answers "50 running jobs" where
the truth is 100, and says nothing. The archive has to say what is absent and how far that can move
the answer, and what it says must only improve as late data arrives.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| How is absence known? | From the schedule: an empty slot is a loss. A machine that was switched off then looks lost for ever. | From numbers. A skipped number is a loss, and a skipped slot alone is a pause. |
| What about the time after the last reading? | Treat it as complete until a later reading shows a gap. An hour of silence would pass for complete, and the count of missing readings would then have to grow. | A second kind of hole, the tail. `missing` covers both kinds, and never grows. |
| What is said about absent values? | An estimate, by interpolation or scaling. It can be wrong, and later data can move it either way. | Hard bounds from declared limits. They are wide, even infinite, where little is declared, but they contain the truth and only narrow. |
| What if a value breaks a limit? | Refuse it, which loses a true reading. Or widen the limit to that value, which is a guess. | Save it, treat that side as infinite, and say so in every report. |

These were settled by argument, not by measurement.

## Cells that merge

Each replica sees only some of a group's sources, so it must return something that merges. Finished
bounds do not: the upper bound of a minimum depends on whether *any* source is certain, and the bounds
of a mean on how many are. A `Cell` therefore keeps three classes apart (complete, certain with a hole,
optional), and bounds are worked out once, at the end.

Complete sources are a class of their own for two reasons. About 85% of source-hours in the simulated
federation are complete, and these cost one addition instead of three. And a complete cell's three
figures are then the same float, not three sums that differ in the last digit.

The exact bounds of `across=avg` need the optional sources sorted by their limits, which does not merge
in constant space. We take the worst limit among them. That is exact when they share their limits.

## How it is tested

- For up to three sources of five slots, the test lists every history that agrees with the stored facts,
  with each absent reading at either time of its slot and at either limit. For all 30 reductions the
  bounds must equal the extremes over those histories (for `across=avg` with two or more optional
  sources, contain them). 1,500 seeds.
- Facts of longer histories, with epochs and infinite limits, arrive in random order. After each, the
  bounds must contain the truth and lie within the bounds before, and the counts must not get worse.
  4,000 seeds.
- The engine is compared with a twin that takes one source and one bucket at a time from plain lists.

All three passed on their first run. One convention is worth knowing: for `across=sum` and `count`, a
history in which no source took a reading counts as 0, and for the other three it does not count.

## Known limits

Sums are plain float64. Their order varies with the choice of replicas, so the last digits can differ
between askings, and "bounds only narrow" holds to a relative 10⁻⁹. Values near 10³⁰⁸ can overflow a sum;
the bounds then become infinite.

An average used to overflow with its sum, and two readings of the largest float64 gave +Inf as an exact figure. A running
mean would mend that, but rounds the average of equal whole numbers. Scaling every sum down would lose the digits of tiny
values, and the tallies' packing of whole numbers. So only a source whose extremes pass 2⁹⁰⁰ leaves the fast path: an
overflowed bucket is summed again from its readings, times 2⁻⁶⁴, and a cell is scaled only when a merge nears the edge.
