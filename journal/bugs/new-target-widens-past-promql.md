# A new target widened PromQL answers about the past of streams

**Found by** an outside test of the core at a3e1e79a.

**Showed as** an exact `count_over_time` of 5 that became [4 .. 5]. 0db567d4 has it too.

**Cause.** Once any target allows a metric, the replicas answer its streams series by series. That path took each reading of a gap as only possible, which is right for scrapes alone. The random test found a second cause: it also tallies means, and a tally gives all possible series the widest limits of any.

**Fix.** For the six functions that the scan answers, a stream's doubt says how many of its readings are sure. A mean is not tallied if all its targets begin after its time. Sending such ranges down the old path whole was not tried: a range that reaches the target would still have widened its earlier points.

**Still open.** That is so for a mean: `TestOpenAMeanOfStreamsWidensInARangeThatReachesATarget`.

**Tests.** `TestANewTargetWidensNoAnswerAboutStreams` compares 60 expressions before and after the declaration, and again once the gaps are filled. It failed without either half of the fix.

**Cost.** One search for each hole in a window of such a stream.
