# A clock that stays wrong shifts its readings (partly open)

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46, as the rest of `k15-samples-from-a-fast-clock-stand`.

**Showed as.** A sender's clock was ahead, and its machine went from 8 jobs to 40. For as long as the clock was ahead by, totals were a complete 8.

**Cause.** Times up to 10 minutes ahead are taken, and were doubted only once the clock was set right.

**Fix** (`relay/ahead.go`). No sample arrives before it is taken. The relay retracts the time of one that is over 30 s ahead of both its own clock and the
archive's, and notes that its machine runs now. The sample is stored all the same, so no reading is lost.

**Test.** `TestSamplesFromAFastClockAreKeptAndDoNotCount` failed without it. It also has three cases that must cost nothing: 20 s of skew, a relay that is 4 minutes
behind, and nodes that all are. With real processes and a sender 35 s ahead, all 43 samples were stored, and each second that I asked about was unknown, from 2 s after the true start on.

**Cost.** While a sender is ahead, the inventory changes about once a minute for it. True samples up to a minute beyond the last false one are retracted too.

**Still open.** In each of these, two histories give the same messages, and the readings are true in one of them.

| the clock is | it looks just like |
|---|---|
| behind, at a sender | a right clock and a slow queue |
| ahead by up to an interval or 3 s, or by up to 30 s without a link | ordinary skew, which must cost nothing |
| ahead, but the samples come later than that, as in a backlog | a right clock and a shorter wait |
| wrong at an agent, a `Producer`, or a relay and its sender together | a right clock, and nodes that are wrong the other way |

A relay that has yet to reach the archive [keeps its doubt until then](cut-off-relay-misses-fast-clock.md).

**Tried, and failed.** Taking the archive's time alone for the truth would cover a fast clock in the last row. I tried it at the relay, and the test with nodes that are 4 minutes behind failed:
a true sample was retracted, as those of all producers would be.
Giving the readings the archive's time instead would shift the true readings of every producer in that case, so I did not build it.

**A second attempt** lowered the threshold from 30 s to one interval, but no less than 3 s. A sample that is further ahead takes another's place, so it is no true reading.
That ends the first script, and "over an interval ahead" failed without it. It costs true samples only where the relay's clock and the archive's are both that far behind.
The script that stays open has a slow sender, which no witness can tell from a slow queue.

**A third attempt, at the agent, failed.** It retracted each slot in which its clock was over a period from the archive's. That ends the wrong answer of
`TestOpenAnAgentsSteadilyFastClockShiftsItsReadings`. But the difference proves only that one of the two is wrong. I ran a real agent with a right clock and a period of 1 s, behind a proxy
that gave the archive's time 3 s behind. Before, its 20 readings were a complete 8. With the change none counted, and the inventory changed 27 times in 28 s. So nodes that drift would cost
every agent all its readings. I undid it. The agent still logs the difference.

**The fourth attempt** has [a witness](../witnessed-time.md). `TestAnAgentWhoseClockIsWrongGoesByTheWitnessedTime` and `TestWhatAWrongClockStampedBeforeTheFirstLinkDoesNotCount` fail without it.
[What stays](../two-truths/clocks-without-a-witness.md).

**A sender that is behind** shows in the `Date` of its replies, if the relay has its address. Its samples are then retracted like a fast sender's (`relay/behind.go`). We did not move them to the right time: a retry after the offset
had changed would be stored twice. `TestSamplesFromASenderWhoseClockIsBehindDoNotCount` also has four cases that must cost nothing. A sender that is behind by more than an interval, or 30 s, has no sample count until its clock is set.
