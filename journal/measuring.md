# How Lacuna is measured

The method is described in [docs/internals/measuring.md](../docs/internals/measuring.md). This is why it is that way.

## A truth with random access

Checking an answer about day 60 must not mean replaying 60 days, and a thousand hosts must be able to
feed one federation without talking to each other. So nothing in the simulator has state. Each kind of
event (a loss, an outage, a power-off) happens at most once in a fixed cycle, at a hashed place in it.
Values are random walks in stretches of 256 slots, each starting from a level that is a function of time.
That costs 1.3 to 4.9 ns a reading.

The price is one jump every 256 readings, larger than the usual step. It looks like a batch of jobs
starting, and every store gets the same data, but an encoding that picks one bit width for a block pays
for it.

The truth shares no arithmetic with the archive: it generates the readings and adds them up, and finds
holes from the simulator's own spans. Only the parser of label matchers is shared. A test falsifies good
answers in ten ways and requires each to be caught.

## Checking without slowing the run

A minute of the mix is 12,000 answers, 1,400 of them about every source. Brute force on one 90-day answer
takes half a minute of CPU, and one weekly answer is 8 MB of JSON. Neither checking everything during the
run nor keeping everything for afterwards fits. Every answer is therefore checked whole against itself,
which is a linear pass, and a sample of it is kept and compared with the truth after the run. At full
size that compares about 170,000 cells and 190,000 reports a run. About 3% of answers have no cell small
enough for the budget; their reports are still checked, and `lacuna sim verify` checks any one answer whole.

## Knowing what was sent

The judge requires everything before a run's backlog to be stored, so the run first sends what is lacking. It found that from about
32 witnesses, or one a site. But a machine sends paced backlog only with its own tick, once in 30 s, so a shorter run leaves some machines
out. Once repeated runs had reached every witness, nothing was sent, and the holes of the others were called wrong answers.

Reproduced with 600 machines on three nodes, by runs of 31 s whose backlogs lay 8 minutes apart. The fourth run had 513 wrong answers.

- One said that a source had 12 readings fewer than the judge required. Over that stretch `/v1/readings` gave 33 readings on each node, and the
  query gave 33 stored, 12 missing and the same maximum. So the answer was true to what was stored.
- 39 machines lacked that stretch without having lost it. All take their readings between 9.0 and 11.6 s into a slot, and the third run had fed from about second 11 of
  one slot to second 9 of the next. So those readings were never sent, rather than lost. No witness had such a phase.
- On the same archive, the corrected benchmark sent 162,175 readings first, and found no wrong answer.

| option | verdict |
|---|---|
| always send the last hour again | it hides the fault only while a backlog's edge is within that hour |
| count every source over all history, for senders and judges | a reading that the archive lost would pass for unsent. It would be sent again, or excuse all later answers. It also warms every cache before a measurement |
| **senders count every source of every metric in the two days before the witnesses' frontier** | chosen: `Unsent`. No sender leaves a longer ragged edge. The judge is unchanged |

The price: a reading that the archive lost in those two days, before the run, is sent again. The log shows from when. `bench single`, `bench growth` and
`sim verify` send nothing, so they keep the witnesses, and can still blame the archive for a load that was cut short.

## Open loop, and refusals as infinite waits

Questions are due at Poisson times, and a wait runs from when a question was due. A closed loop would have
slowed down with the baseline and reported finite waits while it was collapsing. The client retries 429
and 503 by itself, so the benchmark watches the transport, and counts a request that met one as failed.

An overloaded archive therefore scores infinity, which says nothing about how far off it is. That is what
`lacuna bench single` is for: it gives the CPU time of each class, and the cores that the mix needs.

## Choices that the goals left open

Each was made before the first measurement, and has not been changed to meet a goal.

| open point | choice |
|---|---|
| which sites are popular | the largest, by Zipf's law: the hard way round |
| "any step" | 100 to 1,000 buckets for a site, as a dashboard's width gives; 30 to 180 for all 90 days |
| which metric, `over` and `across` | half the default, half at random, so summaries made for one question do not carry the run |
| "every hole of one site" | of a week. For the largest flapping site 90 days would be 1.9 million holes |
| how a backlog is paced | 20 readings a source with each tick, which is 6,667 short runs a second, rather than whole machines one after another |
| the stall | the longest wait of any light request around the fault, not a gap in completions |

## Compiler settings that did not pay

With 8,000 machines at 400 questions a second on 8f8a86c, the nodes used 12.4 and 11.8 cores as usually
built, 12.0 and 11.4 when built with a profile of that same run (`-pgo`), and 11.8 with `GOAMD64=v3`.
Three percent is within the difference between runs, so no profile is committed.

## Mistakes

- The first "live readings" row beside other stores sent week-old times, one tick at a time. Lacuna tells
  live readings from backlog by their age, so it measured the paced lane: 0.78 million a second, the same
  in JSON and in binary, which is what gave it away. The row now sends fresh times.
- The first runs reported about 3% wrong answers. Tails had gained two fields that the truth left at
  zero. The truth now works them out too.
- Runs on a machine shared with other work vary severalfold. Figures in the docs say when that was so.
