# A share that a hedge had outrun counted against its request

**How it showed.** `TestTheLabelsOfAnEvaluationAreOnTheAccount` failed one run in ten under load. An expression that needs 15 MiB got 413, "needs at least 29 MiB", which tells the asker never to try again.

**Cause.** The asked node's own share of a question counts as the request's memory. When that share was slow, another replica answered first. The request went on without waiting for its own share,
which still held its reply twice over, and was then refused for the sum of both.

**Fix.** A share's reservation is opened with `OpenAbandonable`. Once its race has ended, its bytes are given back and it cannot grow, so the task stops at its next step.

**Test.** `TestAbandonedWorkNoLongerCountsAgainstItsRequest`.
