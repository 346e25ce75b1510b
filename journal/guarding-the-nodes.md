# Keys, clocks, overloads, and failures that nobody had explained

This is the rest of the work on nodes after the outside tests of 0db567d4. Memory has [its own entry](weighed-series.md).

## Wrong turns

- [A node's secret](bugs/removed-node-poses-as-member.md) first went into its identity file. All tests passed, but 0db567d4 refuses a field that it does not know, so no node could have gone back during an upgrade.
  Only a run with both programs showed that. It has its own file now.
- The first mend of [the stopped replacement](bugs/lost-disk-in-replacement-stops-shard.md) passed its test, and real nodes stopped as before. Their peers fence a new holder out before they first hear it,
  so they do know a ticket of its generation. The rule and the test now tell that ticket from a life's.
- For [slow clocks](bugs/slow-clocks-reopen-past.md), treating the later time as a step back would have refused declarations for as long as two clocks were two seconds slow.
  The fix that was built instead has been [undone](bugs/one-fast-machine-delays-all-terms.md).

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
as much while a large backlog is unflushed. We did not run this at full size.

Our first guess was that the flushes, at the ordinary priority, starved the wide questions. So they gave up two thirds of their workers while questions waited. That was undone:

| `--runs calm --rate 560 --duration 8s --warmup 1s`, five runs each | p99 of every site's week, ms |
|---|---|
| flushes take all cores | 368, 587, 3,618, 4,493, and one run with 324 failures |
| flushes give way | 870, 1,100, 1,425, 4,549, 5,158 |

The opposite is left to try: begin a checkpoint early when questions wait. Nodes that lose sight of each other as agents return were not looked into.

## Three old reports

**Lost readings on [separate machines](six-machines-again.md)** were put down to a script that replaced the folders one after another. We did so with three nodes on one host, each with an old copy and no marker, once for each pace.
Nothing was lost if each node got ready before the next was replaced, nor at 0.3 s or 1 s apart. At 0.05 s apart, or all at once, the later readings were gone from a complete answer. That is the
[known issue of old disks](old-disks.md), and we found no other way to lose them.

**Two writes that got 503 in [a rolling upgrade](mends-reviewed.md)** were rivals with a node down, on a host with a load of over 200. That fits the known issue of rivals on slow disks. Without its logs it cannot be confirmed.

**One write that met a closed connection** while another node was frozen stays unexplained. We did not try to reproduce it.
