# Retractions and intervals meant something else on each path

Also `retraction-in-gap-is-ignored`, `expression-missing-count-grows`, `level-bounds-widen-in-retraction`,
`in-tail-grows-without-hold`, `over-bounds-widen-in-retraction` and `over-bounds-widen-in-interval`.

**Found by** outside tests of questions and of expressions at f8b9c46. The last two were a known issue.

**How it showed.**

| path | what went wrong |
|---|---|
| functions of a window | took a retracted 64 as an exact sample; ignored a retraction inside a gap; counted a gap by slots and a tail by intervals, so `missing` grew |
| levels | called a source certain in a retracted gap, until the gap's readings arrived. Without a hold, `in_tail` then grew |
| `over` | gave up all of a bucket's readings once a retracted one arrived; allowed for one reading in an interval, and for two once the first had come |

**Cause.** Each path laid the amendments over the holes in its own way.

**Fix.** One meaning, in `model/amended.go`: a retracted slot is a tail's, whatever is stored for it, and an interval changes counts
but no bound. `Parts` cuts a hole by that rule and `Standing` the readings, and counts, levels, `over`, gists and windows all use them.

- A gap's certain readings, for `at_least` and for a level, are those that its slots outside the retraction must have.
- `over` folds a bucket that is partly retracted once more, between the edges of the spans. `observed` leaves retracted readings out,
  as a level's did. That also keeps an estimate from carrying one forward.
- A request for gists has the retracted spans at its end. Until every node knows that field, a question about a retraction takes the
  readings instead.

I considered having the replica look the spans up in its inventory. It keeps only recent revisions, and a long question would
have failed while machines were being declared.

**Tests.** `TestUntidyAnswersMatchTheSlowTwinAndOnlyNarrow` has many terms, planned terms, retractions, intervals and read errors, and
checks that bounds and counts only narrow. `TestRetractedSlotsAreATailInEveryFunctionOfAWindow` and
`TestAWindowCountsAGapByTheIntervalAsItDoesATail` cover expressions. All three fail without the fix.
`TestStretchesSayWhatAllPossibleHistoriesShare` tries every history of seven slots under four retractions.
The twin took on the new meaning, and `TestBoundsHoldWhateverARetractedReadingShouldHaveBeen` expects the tighter bounds.
`TestEveryReleasedFormatOpensWhole` failed on the samples' retracted hour, which I had not foreseen. It takes those readings out of the
recorded sums, and those slots out of `at_least`, and compares all else as before.

**Cost.** With an interval, the bounds of `over=sum`, `count` and `avg`, and of rates, allow for a reading in every slot of a tail, so
they are wider by up to the interval over the period. The narrower ones were false for a source that jitters.
