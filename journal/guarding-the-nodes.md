# Keys, clocks, overloads, and failures that nobody had explained

This is the rest of the work on nodes after the outside tests of 0db567d4. Memory has [its own entry](weighed-series.md).

## Wrong turns

- [A node's secret](bugs/removed-node-poses-as-member.md) first went into its identity file. All tests passed, but 0db567d4 refuses a field that it does not know, so no node could have gone back during an upgrade.
  Only a run with both programs showed that. It has its own file now.
- The first mend of [the stopped replacement](bugs/lost-disk-in-replacement-stops-shard.md) passed its test, and real nodes stopped as before. Their peers fence a new holder out before they first hear it,
  so they do know a ticket of its generation. The rule and the test now tell that ticket from a life's.
- For [slow clocks](bugs/slow-clocks-reopen-past.md), treating the later time as a step back would have refused declarations for as long as two clocks were two seconds slow.
  The fix that was built instead was [undone](bugs/one-fast-machine-delays-all-terms.md), and the second needed a mend too. Each time, two witnesses were one machine.

## Small questions in an overload

Three nodes of one core had 4,000 machines, on a shared host. Four questions in five were about one site's three hours, and the rest about six days of many sites. Each row is one run of ten seconds.

| the wide ones select | offered a second | small ones refused | their median wait | wide ones refused |
|---|---|---|---|---|
| all machines | 1,336, which is 1.5 times the capacity | 0 | 2 ms | 36% |
| | 3,564 | 0 | 8 ms | 80% |
| 544 machines | 3,855, which is 1.5 times | **24%** | 1.6 s | 24% |
| the same, after [the fix](bugs/small-questions-refused-beside-wide.md) | 3,855 | 0 | 2 ms | 45% |
| before it | 10,280 | 77% | 0.6 s | 78% |
| after it | 10,280 | 40% | 0.6 s | 97% |

In the last two rows the small ones alone are a third more than the nodes can answer.

## Wide questions that fail in a storm

They failed again in two short runs of `lacuna bench headline` with 4,000 machines, just after the load. Where we kept the failures, they were 429 from the queue of wide questions. In the worse run the nodes used 11.4 of
their 12 cores. In a trace on a shared host, that queue grew before any flush had begun, and emptied as soon as the checkpoint had ended. So the nodes were busy, most likely because questions cost several times
as much while a large backlog is unflushed.

Our first guess was that the flushes, at the ordinary priority, starved the wide questions. So they gave up two thirds of their workers while questions waited. That was undone:

| `--runs calm --rate 560 --duration 8s --warmup 1s`, five runs each | p99 of every site's week, ms |
|---|---|
| flushes take all cores | 368, 587, 3,618, 4,493, and one run with 324 failures |
| flushes give way | 870, 1,100, 1,425, 4,549, 5,158 |

The opposite is left to try: begin a checkpoint early when questions wait.

### At full size

0db567d4 and 2b95c1bd took turns on an idle machine, on copies of one archive: `lacuna bench full --nodes 3 --steps storm --mix levels --program PROGRAM`.
The second has all fixes of the nodes but the last ones to long series, which this run does not use.

| 560 level questions a second | 0db567d4 | with the fixes |
|---|---|---|
| failed | 355, 0, 0 | 0, 0, 0 |
| cores, on average | 8.5, 8.1, 8.3 | 8.2, 8.0, 7.8 |
| median wait, ms | 6.0, 5.5, 5.7 | 5.5, 5.4, 5.1 |
| p99 of small questions | 23, 22, 23 | 20, 19, 18 |
| of every site's week | failed, 1,832, 1,250 | 2,432, 1,903, 678 |
| of 90 days | failed, 3,177, 1,845 | 6,654, 2,770, 1,108 |
| of a live write | 38, 45, 39 | 26, 40, 25 |
| a node's own memory, GiB | 1.62, 1.68, 1.64 | 1.68, 1.67, 1.63 |

**The fixes cost the headline nothing that these runs can show.** Nor do they explain the failure's absence, since none is aimed at it.

**The failures are honest.** The three that were printed were 429, from nine seconds after the kill, and no small question failed. The load takes about 8.2 cores, and the two nodes that are left have 8.
So the wide questions queue until the third is back, and in some runs that passes the mark of a flood. Only cheaper questions would end it.

That [nodes lost sight of each other](bugs/busy-survivors-lose-sight.md) was a bug. The wait that returns 30 s late is one too, and has a test in virtual time: within a token, turns go in order, and nothing tells beforehand which try is in vain.

### The short run has two modes

Later fixes were timed only in [the short run](weighed-series.md#what-it-costs). There the p99 of every site's week was 1,917, 882 and 1,104 ms at a095f809, and 52, 9 and 14 at 0db567d4, in turn with it.
**That was the benchmark, and no regression.** It is slow when the checkpoint of the whole load is still running as the measuring begins, which takes two things:

1. The load grows with the time of day. With 431 million readings a checkpoint begins as the load ends, and the benchmark waits for it. With 420 million it begins only after five quiet seconds.
2. If a slot ends during the load, the benchmark writes that one too, and so puts those five seconds off by two.

The first guess had only the second. Tested in an afternoon, it gave 24 quick runs of 24, six of them of a095f809. With `--backlog-age 5h` for the smaller load, both programs have both modes.
They took turns on an idle machine, and each run began 8 or 22 s into a slot:

| | 0db567d4 | dff199ea |
|---|---|---|
| **without the further slot:** the checkpoint ends, in s from the beginning | -1.6, -1.9, -1.6 | -2.1, -1.4, -1.6 |
| p99 of every site's week, ms | 16, 12, 12 | 10, 12, 14 |
| p99 of a live write | 9.5, 9.5, 9.0 | 7.8, 8.8, 7.6 |
| median wait | 2.45, 2.30, 2.63 | 2.07, 2.69, 2.38 |
| cores | 1.9, 1.8, 2.1 | 1.6, 2.1, 1.9 |
| **with it:** the checkpoint ends | 1.0, 0.4, 1.0 | 0.1, 0.8, 0.7 |
| p99 of every site's week | **1,420, 727, 1,085** | **522, 1,234, 1,038** |

**So the fixes up to dff199ea cost the short headline nothing that these runs can show.** Give it the default warm-up of 10 s, which should outlast that checkpoint.

## The stops after two faults

Each script now goes on after it has shown its stop. It takes the step that the messages name, and checks the result. All steps worked, but [three were not named](bugs/stops-name-no-step.md).
[No stop was removed](stops-that-stay.md): in most, the disk that would have to be believed cannot be told from an old one.

| stop | what ended it |
|---|---|
| a reboot beside a silent node, a lost disk or a lost zone; unseen damage beside a lost disk | `--trust-disk` on one node. An absent one then returned unaided |
| a reboot beside an unreadable file | removing the file, and then `--trust-disk` |
| a fenced-out node beside a dead one; three stops in turn | the dead node, on an empty disk |
| a reboot in a move; a half-done declaration | the return of the others |
| a crash of all on slow disks; rivals on slow disks | time; sending again |
| a declaration that the voters lost | the manual's rescue of a folder, which gave back every reading that was on a disk |
| clocks that were long ahead | `lacuna clock confirm` and a reset |

**A file for each sparse day** stays, since only a new format could end it. We tried the worst case, a reading on each of 20,000 days in all 48 shards, with the files in memory.
Nodes of 2 GiB wrote 960,000 files each, and peaked at 1,053 MiB. Live writes and small questions all succeeded, and a restart took 2 s. A question about all of it took 3 to 12 s.

## Three old reports

**Lost readings on [separate machines](six-machines-again.md)** were put down to a script that replaced the folders one after another. We did so with three nodes on one host, each with an old copy and no marker, once for each pace.
Nothing was lost if each node got ready before the next was replaced, nor at 0.3 s or 1 s apart. At 0.05 s apart, or all at once, the later readings were gone from a complete answer. That is the
[known issue of old disks](old-disks.md), and we found no other way to lose them.

**Two writes that got 503 in [a rolling upgrade](mends-reviewed.md)** were rivals with a node down, on a host with a load of over 200. That fits the known issue of rivals on slow disks. Without its logs it cannot be confirmed.

**One write that met a closed connection** while another node was frozen stays unexplained. On 0db567d4, none of 84,712 writes failed during 53 freezes of up to 12 s, with and without TLS, on new and kept connections.
A node closes a connection that sends no first request for 10 s, so a client that connected and then waited for the frozen node would see just that.
