# A hole was doubted after a rival had filled it

**Found by** a tester of [the doubt of facts without a hold](plain-write-turns-complete-past-incomplete.md). It was a known issue at 3c7cd51.

**How it showed.** A write without a hold had looked for its holes, and waited to declare them. A rival with a hold filled them, and an answer was complete. Then the declaration
came, and `missing` went from 0 to 9. The script killed the leader to make room for that. Two writes that merely race show it too.

**Cause.** The look and the declaration were two steps, and nothing kept answers from resting on the time between them.

**Fix** (`inventory/keeper/unaware.go`). The leader first announces such a declaration by an intent, as it does new sources, so questions about that time wait. It then looks
again, and declares only what is still a hole. A question that had begun earlier meets the intent at its [second barrier](slow-question-trusts-new-false-pauses.md).
If the look fails, the intent is withdrawn and the write gets 503. An administrator's `unaware` is not cut.

A second look without the intent would have passed the script, and left the race. The intent names only time that is not doubted yet, so a live producer's spans, which lie ahead, hold up no question about the past.

**Tests.** `TestMissingNeverGrowsWhenFactsWithAndWithoutAHoldRace` failed without the fix, at the first pair of writes. `TestOnlyWhatIsAHoleOnceQuestionsWaitIsDeclaredUnaware` has the order of the steps, and a look that fails.
The script held 3 times of 3. Twelve writers then sent 2,400 backlogs that each needed a declaration, beside about 200 questions about all their machines, also with each node killed in turn.
No request got 503, no bound missed, and `missing` never grew.

**Cost.** Such a declaration takes two changes of the inventory for one, and a barrier. Those 2,400 writes took 21 s for 11, and the median question 76 ms for about 50, on a busy machine.
If the majority is lost between the two changes, questions about that time get 503 until it is back.
