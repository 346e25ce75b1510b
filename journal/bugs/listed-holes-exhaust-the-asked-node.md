# Answers that list holes exhausted the asked node

**Found by** an audit of the manual's caveats against the promises. [The entry on memory](../request-memory.md) had said that replies count late, and no run had shown harm.

**How it showed.** Six nodes of 512 MiB held four million gaps. With ten read tokens, 100 clients asked one node for `detail=holes`, an answer of 36 MB. It passed its
memory before it had answered any.

**Cause.** Nobody knows beforehand how many holes an answer lists. The replies were counted only once all had come, and a request then waited
up to two seconds for room, while it held them. A replica's reply was on no account either while it waited for a slow link.

**Fix.** Each reply is counted as it arrives, where it passes the estimate, and one without room is dropped with 429 (`query/intake.go`). A replica
refuses a large answer while 128 MiB wait for that connection, so the question goes to another replica.

**Tests.** `TestListedHolesCountWhileOtherRepliesAreAwaited` and `TestLargeAnswersForANodeThatTakesNoneDoNotPileUp` fail without the fixes. The second half was shown only there.
In the run above, with the first half of the fix, the node then peaked at 425 MiB, answered 8 questions in 15 s, and refused 489. With both, on a busier machine, it
peaked at 409 MiB, answered 3 and refused 283: replicas still do the work of a question that is then dropped. Two askers of half as many gaps, on three nodes,
got 152 answers and no refusal, and 143 from f8b9c46.

**Cost and limits.** A lock for each reply. On a node whose memory for requests is full, a question whose replies pass the estimate got 429 at once, where it
had waited; [a bounded number wait again](few-large-questions-get-429.md). One reply for each peer can be on its way in uncounted. A forwarded write is still counted once it is decoded, but it never waits for room.
