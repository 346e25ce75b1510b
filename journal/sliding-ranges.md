# Sliding ranges

A dashboard asks for nearly the same range every 30 s. With its cache, VictoriaMetrics answered such panels four times as fast as Lacuna, and seven times as fast as `/observed`. Its cache may be stale, and Lacuna's answers may not.

## Options

| option | for | against |
|---|---|---|
| keep only complete steps, which never change | needs no check of facts | with 1% of the machines dead, no step of a site is complete |
| each replica keeps its shards' rows, and follows the store's changes | checked where the facts are | each of three replicas must warm up, and the asked node still merges every row |
| the asked node keeps the result, and asks how far back each shard's writes have reached | a small reply | a replica's count of writes means nothing on another, or after a restart |
| **the asked node keeps the result, and the replicas give a digest of the holes in each block of time** | any replica can answer, and keeps nothing; it covers every operator | one more round trip, and a look at each source |

Only the last was built.

## Why a digest of holes is enough

A source's holes are its whole state. A reading comes only into a hole, and no saved fact is ever replaced. So while the declarations and the holes that a step rests on are the same, its readings are too.
The digests are sums, so they do not depend on which replica had which shard. They are taken after the barrier and before the evaluation: holes only shrink, so equal digests before and later mean equal facts in between.

| a step also rests on | how that is covered |
|---|---|
| holes just before it, through a hold or the slot before | each block takes in the holes within its sources' reach |
| the rest of a gap, which says how many readings each part must have | a gap counts whole, and a tail only with its part |
| limits that a reading has broken at any other time | they count in every block |
| declarations and corrections | the selected slices must be the same objects, and the corrections the same |
| a restore's doubts, expiry and a token's sites | the digest is planned like the whole range, so it meets the same refusals; the sites are in the key |
| pauses under a shortened hold; `start()` and `end()`; a warning; a count of missing scrapes; `or` at `/certain` | nothing is kept |

Steps are kept before unseen series lend their points, so a range is put together from kept steps exactly as from stretches. A range is kept from its first asking if its steps are multiples of the step, as Grafana's are, and otherwise from its second.
If evaluating took under twice as long as the digest, it is left alone for ten minutes. Sums of streams are not kept, since running totals are as quick.

## Gain

Sums of the 32 panels' waits in ms, for 120 machines, against the same panels on new steps in the same run. The peer has its cache on. See [the method](expressions-on-replicas.md#method).

| | new steps | sliding | the peer, sliding |
|---|---|---|---|
| a site, 1 h | 163, 167 | 81, 102 | 234, 278 |
| a site, 24 h | 419, 503 | 62, 75 | 260, 264 |
| all sites, 1 h | 526, 523 | 178, 231 | 1,546, 1,868 |
| all sites, 24 h | 1,608, 1,641 | 266, 220 | 1,612, 1,523 |

What was left is two round trips, opening every series for the newest block, and the text of the answer. These runs had no live writes and no change of the inventory. A change to one machine of a selected slice has the whole range evaluated again,
so panels of all sites gain nothing where declarations come more often than refreshes. A digest of each source's declaration, by block, would mend that.

## Checks

`TestASlidingRangeShowsEveryLateReadingAndCorrectionAtOnce` compares the bytes of each answer with those of `nocache=1`, after each of 20 kinds of change. It fails without the digests, the reach, the whole gaps or the broken limits.
It also fails without both the slices and the corrections, but not without the slices alone: each of its changes to the past is a correction or moves a hole.
The seeded world keeps steps too, and holds them against the truth, but does not compare them with a fresh answer.

Putting ranges together showed two places where a step had depended on the range around it: [the first slot after a void](bugs/first-slot-depends-on-the-range.md), and a lookback that took its limits from all the terms in the range.
Two faults were the cache's own: [a kept count of missing scrapes](bugs/kept-count-of-missing-scrapes.md), and [two states in one range](bugs/kept-steps-and-new-ones-showed-two-states.md). The fix of the second added a third round trip.

The usual refresh is back to two. It evaluates the steps that are probably new first, and then takes one voucher. If that agrees with the kept voucher about the kept steps, their facts were the same all the while, so the range shows one state.
If it does not, the new steps are thrown away, and the range goes the long way. The sliding test fails without that comparison.
