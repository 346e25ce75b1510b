# Wide questions had a low priority, and no share

**Found by** an outside test of storms at f8b9c46 (`backlog-starves-wide-questions`, `handshakes-starve-wide-questions`,
`small-questions-starve-anothers-wide-ones`).

**Showed as.** Wide questions that take 0.2 s timed out after 10 s beside backlog, beside a crowd of handshakes, and beside another
token's small questions.

**Cause.** Heavy workers have niceness 10, so beside a few ordinary threads they get a few percent of a core. Nothing that paces other
work heard of that: the pacer listens to live writes and barriers, which overtake heavy workers too.

**Fix.** The priority stays, since it is what keeps small questions quick. While somebody waits for a heavy job, the scheduler reads
the workers' processor clocks every 10 ms, and compares them with the time for which the workers were busy (`query/sched/share.go`).

- Below two thirds of a core each, waves of backlog and producers' handshakes wait. A starved node tells its peers, since their backlog
  reaches it as replication; they hold back the waves for its shards. That message is sent only once the set of features is on.
- Below half, or less if the light askers outnumber the heavy ones, the light jobs of the askers who do most of the light work wait too.
  Modest askers never do. Waiting only puts off the work of an asker that does not wait for its answers, so one with 32 jobs a core
  held back gets 429, if the heavy work is another's.
- Nothing waits in the first quarter of each 200 ms (`base/priority/yield.go`). So the other side cannot be starved in turn, even if
  yielding does not help because live writes or another program take the cores. The rounds go by the wall clock, or two nodes that pause
  at different times could keep a wave waiting for ever.

| three nodes of one core, one run each | wide questions that failed, before | after | their median, after | the other work, before | after |
|---|---|---|---|---|---|
| backlog, a node dead | 68 of 89 | 0 of 75 | 0.57 s | 390 million readings | 160 million |
| handshakes, a node dead | 94 of 97 | 0 of 74 | 0.37 s | 46,766 connections | 26,451 |
| another token's small questions | 28 of 33 | 0 of 40 | 0.28 s | 84,956 answers | 99,808 |

**Tests.** `TestHeavyJobsAndWorkThatYieldsEachGetAShare`, `TestOneClientsLightJobsLeaveAnotherItsShare`,
`TestLightJobsThatComeRegardlessAreRefusedOnlyAtAnothersCost`, `TestBacklogYieldsToStarvedQuestionsOnItsReplicas` and
`TestProducersHandshakesYieldToStarvedQuestions` run on a virtual clock, and failed with the yielding taken out.
`TestWorkGoesOnWhenHeavyJobsStarveAnyway` guards the other side.

**Considered, and not built.** A second set of heavy workers at the usual priority needs no message. But it gets only one thread's share
among all that can run, and small questions would wait behind it again. Holding replication back at the starved node would look like a sick peer to the origin.

**Cost.** Backlog and handshakes get the time that wide questions leave, and at least a quarter of it. A wait for the disk counts as
starvation, and so does another program on the node's cores: backlog then slows down for no gain, while wide questions are asked. Warming
the cache has no share, since nobody waits for it. Only Linux has the clocks, and only Linux lowers the priority.

Yielding to another program was [mended later](busy-neighbour-throttles-small-questions.md).
