# A Producer's stall passed for a pause

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`producer-stall-passes-for-pause`,
`producer-source-ignores-hold`).

**Showed as.** A loop that took the time, measured and called `Record` had one measurement hang for 6 s. A total of 8 came out as
4.8, complete. A source opened with `Source` that recorded every 3 s under a hold of 1 s gave 2.667, complete.

**Cause.** `Record` guessed. A step that did not follow the clock was taken for a replay, and without a known hold the shortest
step so far was taken for the pace.

**Fix.** Both guesses are deleted. A skipped slot is a pause only while the last reading's hold covers it, or after `Idle`, or
with `TrustSkips`. The slots before an epoch's first reading have no reading that stands for them, so they are a tail too.

**Test.** `TestRecordAfterAHungMeasurementLeavesATail` and `TestNoSkipIsTrustedWithoutAReadingThatStandsForIt`; both failed
before.

**Cost and limits.** A replay of a record with pauses must set `TrustSkips`. A source from `Source` or `Resume` knows no hold, so
it gets a tail for each skip. Two older tests relied on the guesses, and were given a hold and `TrustSkips`.
