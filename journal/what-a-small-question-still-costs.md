# What a small question still costs

## The problem

A small level question must cost half of what it did at 448d370c, and one of the standing mix 2.5 times less. [Earlier profiles](fixed-cost.md) were flat, and [waking](counting-wakes.md) had a bound of 0.8.
We looked once more for a change of structure, and then at look-ups.

**We found none. Both musts are missed.** The changes below are small, and most are too small to show on this host.

## Method

Six nodes with 12,000 machines for eight days shared four cores with the asker, on a host whose load was 60 to 190 on 32. Their files were mostly on a tmpfs.
Two clusters took turns every 0.2 or 0.4 s, and got the same 1,200 questions a second. Processor time and switches are the kernel's, for the turns alone, with the idle share. The asker checked only each status, and compared the bytes of 2,000 answers of two builds.

Two clusters of one build differed by up to 3%. For less than that, **one cluster had a switch** that the asker set before each turn. Two turns of one setting then differed by 0.8%.

| ms a question, without writes; three turns | 448d370c | 3dc1b193 | times less |
|---|---|---|---|
| a small level question | 1.60; 1.62; 1.70 | 1.35; 1.32; 1.42 | 1.2 |
| a rule (one turn's count was spoilt, as when a thread ends) | 1.70; 1.69 | 1.38; 1.38 | 1.2 |
| rules and panels | 2.31; 1.96; 1.99 | 1.68; 1.47; 1.49 | 1.3 |
| idle, in cores | 0.27; 0.33; 0.31 | 0.23; 0.27; 0.24 | 1.2 |
| `lacuna bench full --steps standing`, at 600 a second for 30 s, with every answer checked | 3.67; 3.80; 3.20 | 3.09; 3.13; 2.96 | 1.1 to 1.2 |

At that rate, idling and upkeep weigh more than [at full size](standing-mix.md#at-full-size), which was not run again.

## What hand-overs cost

Each row is a shortcut that no node could keep, since it loses a hedge or the sight of a client that leaves. They bound what a proper design could gain.

| a rule, with one cluster and a switch | times the cost | switches |
|---|---|---|
| as it is | 1.000; 1.008 | 14.5 |
| no watch of `net/http` for a client that leaves | 1.001 | 14.1 |
| no early timer for hedges | 0.990 | 14.1 |
| neither | 0.978 | 13.7 |
| neither, and a sole request to another node on the question's own goroutine | 0.981 | 13.7 |
| neither, and every sole request on it | 0.964 | 13.5 |

**So all hand-overs inside a node are under 4% of a rule.** The switches that are left come with the messages. A question of the mix makes 6.9 writes: 2.3 for barriers, 1.2 to and from other replicas, 1.5 to the client, and the rest for Go's poller and the idle work.

## Wrong guesses

- **That fewer threads would save a fifth.** With three in place of 14, a fresh cluster cost 0.79 to 0.88 times as much, with as many switches. A minute later it cost 0.96 to 1.01 times. A young heap's first touches of its pages probably made the difference.
- **That one write for a reply's head and body would show** (efc9e3bb, removed in the next commit). Without TLS, a small question cost 0.97 to 1.04 times as much, in six pairs.
- **That look-ups wait for reads.** They did on a tmpfs, at 12% of their time. With mapped files, the whole scan is under 40%, and flat.

## What was kept

| change | gain |
|---|---|
| An idle tick allocates nothing, and asks the gauge about sound peers every 100 ms | Idle nodes 0.94 times, in one pair. Ticks made 7% of a node's allocations |
| After a void, only the machines that have changed are sorted into the order of reports. A snapshot keeps its counted twin | The twin: from 0.9% of the standing mix to 0.5. Sorting all names had taken 0.5% |
| An expression's value is written from reused columns into lent buffers, and corrections without reflection | From 2.4% of the standing mix to 1.9. They had a seventh of the allocated bytes |
| A slice with few ended sources is scanned as it is | 0.8% of a rule before, by the profile |
| Look-ups: unpacked names are shared, a repeated list of metrics is sifted once, a series that can add nothing gets no key, and remembered limits have four places each | Together, and with a reply that has its length: 0.90 to 1.00 times the processor time, over six look-ups. A seventh took 3.7 times as much in that run, probably beside the scrub, and had the same wait in another |
| A quick look-up visits its streams without a worker | Not measured by itself |

The records of TLS are joined at two places, and each now has a test that fails without it.

## The roofline

| share of the nodes' samples, % | a small level question | the standing mix |
|---|---|---|
| scans, with patching totals | 19 | 27 |
| text | 10 | 3 |
| Go's scheduler and monitor | 25 | 12 |
| messages and barriers | 18 | 11 |
| HTTP, PromQL, the plan and the merge | 21 | 21 |
| writes, merges, stored totals, ticks, Raft, garbage and the rest | 7 | 26 |

With no scan and no text at all, a small question would cost 1.7 times less than at 448d370c. The rest needs fewer messages, and a barrier that rests on no clock needs two.
Two ways are left, and neither was built. We estimate each at 3 to 5%: a request that travels through the barrier's peer, and a client that learns which node to ask.

A look-up about all shards takes 1.2 ms when it finds next to nothing, where the peer takes 0.35. The others could come near that only with kept lists, which every scrape would have to confirm.

## Look-ups beside the peer

`lacuna bench peers --exporters --machines 120 --only look`, on a disk, with the builds in turn. Every figure agreed with the truth.

| | times as fast as VictoriaMetrics |
|---|---|
| c3b05317 | 0.72; 0.44; 0.43 |
| with these changes, and the other work on series since | 0.53; 0.46; 0.47; 0.51 |

In the run of 0.72 the peer took three times as long as usual. **The worst run misses the must of 0.5.**
