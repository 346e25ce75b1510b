# A few large questions at once got 429

**Found by** a tester of [the fix for listed holes](listed-holes-exhaust-the-asked-node.md), at bd0d587. A regression from f8b9c46.

**How it showed.** Three nodes of 512 MiB held two million gaps. Of six clients that asked for `detail=holes` at once, half were refused.

**Cause.** A reply that found no room on the account was dropped at once, since a request that waits holds its replies uncounted.

**Fix.** Such replies go to the node's *lobby*, a count that may reach half the account's size, and their request waits its two seconds as before. It first gives
back what its earlier replies hold, because the account lets only one request wait that holds much. A full lobby means 429 at once.

**Test.** `TestRepliesWithoutRoomWaitInTheLobby`. It names the lobby, so it does not compile without the fix; the runs below show the difference.
My first version took a lobby for granted, and panicked in a recount, which had gained an intake meanwhile and never waits.
`TestAReplyIsRefusedAtOnceIfItHasNoRoomAndCountsOnlyOnce` covers an intake without one.

| three rounds, one run each | refused of 4, 6 and 8 clients | 100 clients for 15 s: answered, refused | peak of the asked node, filling included |
|---|---|---|---|
| before | 3, 9, 15 | 44, 333 | 538 MiB |
| after | 0, 0, 0 | 48, 273 | 544 MiB |

**Cost.** Waiting replies can take 13% of the node's memory beside the account.
