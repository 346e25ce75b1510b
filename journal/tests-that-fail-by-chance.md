# Tests that failed by chance

One run of the checks failed twice under the race detector: the client's tests crashed, and a keeper's leader lost its lead.

## The crash

In Go 1.26.8, `runtime/time.go` runs every timer of a `testing/synctest` bubble in one context of the detector. A timer that is
already due fires on the thread that sets or reads it, so two threads can use that context at once. A bubble with 100 goroutines that
each run `<-time.After(0)` 1,000 times crashed in 20 runs of 20, with SIGSEGV or `ThreadSanitizer: CHECK failed`.
The client's own crash did not come again in about 25 runs on busy cores, so that it is this one is inferred: it came at
about the time of two tests that run 1,000 calls, each with a timer, in a bubble.

| option | outcome |
|---|---|
| one core for the test that had crashed | the first guess. It left a hundred other bubbles open to the crash |
| one core for every bubble | ends the crash, but nothing runs in parallel, and each new test must remember it |
| no due timers in our code | libraries have them too, and so has any ticker that is read late |
| **build with each processor's context, as real timers have (`.ci/race`)** | 0 crashes in 20, and a planted race is still reported |

A plain `go test -race` can still crash. Delete `.ci/race` once the small test above passes without it.

## The lost lead

The product was right: a leader that took a declaration and lost its lead gives `unknown_outcome`. But nearly every test of the keeper
takes it that nobody is deposed by chance, and two had already been loosened for it. Now the tests of the keeper, its Raft group and the
transport run in virtual time on `memnet`, where a busy machine runs out no lease, and those two are strict again. Two locks that are held
across a disk write became `sleep.Mutex`, since virtual time stands still while anyone waits for a `sync.Mutex`.

| stress, under the race detector unless noted | failures |
|---|---|
| the other ten raced packages, three copies each on 8 shared cores, twice | none |
| eight of them likewise, frozen again and again for up to 1.5 s | none |
| five of them, three copies on 2 cores, frozen for up to 4 s | two tests of the transport, in one run |
| the transport in virtual time, frozen for up to 3 s, 20 runs | none |
| the keeper 20 times and its group 100 times, in virtual time, without the detector | none |
| the scripts, two copies of 32 at a time, on 8 cores beside the seeded world | 16 clusters were not ready after a minute |
| two copies of 8 at a time, beside lighter work | none, in about 60 s |

So the checks run about one script for five cores. The scripts still use real time, and can still be starved.

## What narrower excuses found

The seeded world excused all of a machine's time from a forgotten return to the next healing. Now the excuse ends where the next spool
begins. 72 lists that combine a return, a cut link, a lost spool and a lost cluster then showed a bug: if a restore brought the retired machine
between its agent's listing and declaration, the agent took the conflict for another site's machine and went on as `NAME@SITE`.

Ten of those lists fail with the old excuses too. In each, an agent with a new spool declares a machine that the backup has as once retired.
The restore renames the earlier one, or asks for `--one-machine`, as the manual says, and the world's operator expects neither.

The excuse for starting over is narrower but still needed. A spool saves readings in a cluster that lacks a term. If that cluster is given
up for one that has the term, the spool does not send them again, and they are a hole.

## A lost spool that had time to declare

On two busy cores, "a series may have begun and ended in a lost spool" failed once. Its first spool raced with its own loss, and had declared the sum.
The second then has to backdate that, and the story waited only for any declaration. It now runs both ways on purpose, waits for the hole, and demands the same picture.

## A tail that a substitute fills

The story "the tail of an added metric outlives the restore of an earlier backup" failed in one of three full runs: it wanted a tail, and got the true value. Once whole readings count through a substitute, that tail lasts only until the take-in,
and the story raced with it. Its six siblings had been made to drop take-ins, and this one was missed. It now drops them too, and expects what it did. The second reading of that change covered the siblings, and not this story.

## An old program that would not die

`folders-of-a-crash-loop-open.py` first brings nodes of 0db567d4 to where they pass 1 GiB at each start. In one run of CI they lived, so the script had no such folders to try. That is a race inside the old program: at three
starts after the same write, its nine nodes peaked at 925 to 2,628 MiB. The script now makes the folders anew, up to four times, until the old program has died at two starts in a row. Today's program still gets one try, on such folders only, with the same checks.

**Second reading,** of the text alone: it is as strict. Only the old program is tried again, it must still die at two starts in a row, and a fourth miss fails the script. Today's program has the same memory, one start and the same checks.
Each miss costs 90 s and a new set-up, and a script has 8 minutes. So on a busy host the limit ends it before the last tries, which fails it too.

## A node that had yet to hear of a machine

`TestOpenAnEvaluatorThatGivesNoSignPassesOverALateBreach` once read 0 for 10 in its first answer, just after its machine was declared. The test takes the first figure of the reply, which of two bounds is the lower.
How far an instant moves back was worked out on the node's own inventory, and not again when its question brought a newer one. So a node that was behind answered the unsettled instant, with true but wide bounds. For a rule, that could fire at `/possible`.
The evaluation now starts again if the newer inventory gives another instant. The failed run kept no whole reply, so that this was its cause is an inference. `TestANodeThatIsBehindAnswersTheSameInstantAsAnyOther` gives the same 0 without the fix.

## A request that a crash had lost

`TestGrowAndShrinkUnderLoadWithCrashes` once had a write refused, on a very busy host. The first guess was starvation, but the log shows seats moving every 110 ms throughout.
Only two shards stood still, for 1.5 s. Each had got a new holder 11 ms before another of its nodes crashed, and that node was back in 60 ms.

A pull's request that is lost in a crash was sent again only after 1.5 s. A replica pulls from one node at a time, so its other pulls waited too, since the restarted node counted as healthy. A write is tried for one second.
A pull now ends as soon as a message shows that its giver has begun another life. `TestAStartDoesNotWaitOutARequestThatAPeersCrashHasLost` takes 81 ticks of 20 ms without that, and under 26 with it.
That this was the cause is inferred from the times: the failure did not come again in 80 runs of the test and 150 of its first part, without the fix.

## A target that never went on

`TestARelayReadsARealSender/vmagent` once waited in vain for a complete answer. This too looked like starvation, and was a fault of the relay. If samples come before it has read its sender, it takes a target's own label `replica` for a pair's.
It then starts anew, and the target has one label more. Its old stream had a scrape of the same time, so it passed for another target, and stayed a tail for ever. No answer was wrong, but none about that machine became complete.
The old stream now follows the target, in a new term. With the sender's address shut until the first write, and its start put off at random, the test failed 2 times of 60 before and 0 of 200 after.
The story "a target goes on once its sender shows that its replica label is its own" fails every time without the fix.

## The last wait that was not the last

`largest-requests-spare-nodes.py` opened 1,400 waits and expected the last to be refused. Once that one waited instead. A node need not seat waits in the order in which they were sent, and may refuse some as a flood, which leaves seats free.
Which of the two happened is not known. The script sends the same waits, and more until one is refused. That refusal must now name the limit on waits, where any 429 did before, and fewer than 1,400 may be seated.
A second reader agrees, by reading, that this is at least as strict.

## Scripts that depend on timing

Each of the seven that are marked `racy` showed its bug, for its stated reason, in 8 runs of 8 on a busy host, and in 5 of 5 on a quiet one.

## Just after midnight

The packages that read the clock were run once with `time.Now` shifted to five seconds past midnight, by an overlay of the standard library. Tests that drive other programs cannot pass that way, and say nothing.
`TestTheLiveLaneTakesOnlyWhatANodeTakesAsLive` failed in the day's first minute: midnight cuts a run in two, and it looked for the newest reading in the first. It now counts all the runs.

## Two more second readings

`TestRepliesStandInForHeartbeats` still demands an exact time, which is now the last beat before the old one, so it is as strict.
`TestLevelsOfMoreHolesThanAreKeptAtATime` keeps every assertion, and only stops the other nodes from scanning. The second reader could not confirm by reading that a hedge had made it fail.
Runs bear the change out: 16 copies at a time on four cores, it failed 4 times of 24 without it, and never in 24 with it.

## How much load the tests of clusters bear

The package `e2e` runs up to 32 clusters in one process. On 32 cores with a load of 130 to 300, from other runs of the checks, it failed in three runs of seven: the whole process stood still for seconds, and nodes lost each other.
The guess was that threads of low priority hold up the collector for all. 64 of its tests ran twice side by side, beside 48 busy loops. With lowered threads they took 45 s and the collector's longest pause was 101 ms.
Without, they took 36 s and 22 ms. All passed both ways, so this is not shown to be the cause.

It failed once more beside 1,000 seeded worlds, with nodes that were not ready for a minute. Lowering rests on threads to spare: a node's process runs three of Go's threads for each core, so that lowered ones can wait for a core and hold up nobody.
A process of many nodes has one for each core, and 32 lowered threads that get a tenth of a core each leave none for heartbeats. So threads are now lowered only in a process that has been given its spare ones. A node's own process is as before.
That this was the cause is an inference.

That process has up to 4,800 threads and 12 GiB, and five other packages have about 2,000 threads each. Where Linux allows 32,768 in all, two runs of the checks must not share a host.

## A horizon that had yet to move

`TestAMetricOfAStreamAndATargetIsKnownFromTheLaterHorizon` sets a retention of three days, and then none. On a starved cluster that had just changed its leader, the two came 76 ms apart, and the horizon never moved.
The test now waits for the horizon between them, and asserts the same.

A second reader agrees that the test of the later horizon is as strict: it waits for the move, and asserts the same.

## A hedge that was counted too

`TestWorkEndsWhenItsClientLeaves` demands that a node counts one abandoned request for `/v1/machines`. It failed once in a full run, and once in 184 runs on crowded cores, where the count was 2.
The declaration of its set-up had been hedged, and the copy that lost was the other. The set-up now declares through another node. The test also waits for each count, which follows the release of the memory.
