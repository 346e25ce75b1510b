# A backlog skipped a value of a passed label

**Found by** an outside test of the mends for changed labels.

**Showed as.** One request had a value, another for ten minutes, and the first again. The second had a complete 0.

**Cause.** A source was given only the machine's last labels.

**Fix.** It gets each change that it has not passed.

**Test.** `TestPassedLabelsOfSamplesThatComeOutOfTurn`, "two changes in one request".
