# A seeded world that can fail

## Problem

A review disabled three of the spool's functions that show holes. A real relay then gave a complete 3 for 43, and yet 60 seeds and all kept lists passed.
The checker excused too much, and the generator varied faults but hardly any setting.

## The checker

| it used to | it now |
|---|---|
| have no truth for `rack` | keeps a history of each site and label. A source counts in a group for certain, perhaps, or not at all |
| skip a cell if one member was unclear | works out the range of all that may be true. An unclear member may be absent or have any value within its limits |
| let answers lack a new producer until a healing | allows that until the producer has had a link to sound nodes for 40 s |
| admit machines until the check passed | first holds every total against the truth. Without write tokens, a need to admit fails the run |
| count a reading that was set aside as stored | fails the run for it |
| name the nights that a prune drops | also lets the prune choose, and looks for each reading of a removed night |

Some failures are reported only at the end of a run. Four kept lists meet one, and would otherwise have stopped guarding their own bugs. They now lie in `testdata/open`.

A healing first slept for those 40 s. That moved every kept list in time, and some depend on midnight or on their phase in a slot. So it now checks at once, and waits only if the check fails early.
While the lists were moved, one lost a relay's reading in two of six schedules. Nobody has followed that lead, and no kept list shows it:
`twins; start r1; fleet 4; heal; wait 20s; backup; series r1 wide; backup; lose-spool r1; lose-cluster` is its nearest form.

## Mutations

Each was made alone. Each list passes without it. We wrote the lists for this purpose, and have not counted the seeds that notice.

| rule | mutation | list | failure |
|---|---|---|---|
| holes are shown | `noteRan`, `Due` and `noteUnnamed` do nothing | `returned-agent-overflows-without-a-link` | a complete 25.62 for 35.52 |
| readings keep their labels | `noteSpells` does nothing | `labels-change-without-a-link` | a complete 43.39 for 0 |
| a recovery gives all back | `lostOf` finds nothing | `restore-lacks-a-change-of-labels` | a complete 37.89 for 0 |
| a scrape's evidence is kept | `hasExpired` is always true | `one-queue-is-far-behind` | a hole where nothing was lost |
| a night goes only on proof | `checkHasAll` always agrees | `prune-after-old-disks` | only a removed night had a reading |

Seven other lists did not notice the first mutation. They had new machines, with failed scrapes, a full spool or a restore. Only the return of a retired machine did.

## The generator

Half the seeds now vary the settings and senders that [Faults](../docs/internals/faults.md#the-seeded-world) lists. The first 320 found these:

| list | what went wrong |
|---|---|
| `restarted-relay-forgets-when-its-labels-changed` | a wrong, complete total |
| `new-target-hides-a-change-of-labels` | the same |
| `short-first-scrapes-hide-a-stream`, `short-first-scrapes-beside-a-sound-machine` | the same |
| `added-sum-begins-late-after-a-restore` | bounds miss the truth |
| `new-spool-sets-a-stream-aside`, `new-spool-sets-a-labelled-target-aside` | a backlog counts in no answer |
| `relabelled-target-strands-a-first-sum`, `new-target-waits-after-a-term-by-hand` | readings wait for a needless step |
| `quota-leaves-unnamed-for-good`, `refused-term-leaves-a-hole` | totals stay incomplete |
| `admit-fails-after-a-quota-and-a-restore` | `machines admit` always fails |

Each open bug has one exclusion in the generator. They are wider than their bugs, since a list's text does not tell what will happen.
The costliest is that of dropped selectors: until it goes, only kept lists and `-with all` hand a metric over between a stream and a series.

Three failures were the world's own. A relay's backlog may get later flags' labels, a machine that moves reduces as one unless the question names sites, and a copy brings a sum's time from before it was added.

## Excuses that were added after failing seeds

Somebody who had not written [them](rare-worlds.md#faults-of-the-world) went through each.

| seed | verdict |
|---|---|
| 1250 | It hid a bug: `--drop-readings` splits a machine, documented or not. That now fails the run |
| 1860 | It hid a bug: all readings of a stand-in are stored, and totals stay incomplete. That now fails the run. None of the first 320 seeds meets it |
| 3739 | Too wide. A spool knows that its spare name has ended, so the operator now retires one only if that spool is lost |
| 1780 | Sound. No bound rests on `total_max` once `min` is broken, and the bounds are still checked |
| 3711 | Sound. A retraction that is made again is another one, and only its id, time and author may differ |
| 5828, 6097, 104 | No excuse was added. We did not replay them |

## Excuses that remain

- An expression has no truth at an instant at which one of its sources is unclear. Nor have `over=sum` and `over=avg`, outside histories.
- A machine with two names has none by `machine`.
- Labels may change up to 20 s late. Time that only a lost spool knew of is unclear.
- An added selector's samples may be set aside if the rest of their scrape counts.
- Bounds need not allow for a value beyond its limits in a hole. `seam-hides-a-breach` fails only because the world learns of that hole late.
- A restore may be refused a reading in whose slot a new spool has saved the other twin's.

## Fresh seeds

We ran 478 of the seeds from 920001 to 921000, on the commit that added the settings, and 14 failed. Three exclusions came later, which probably cover some.
[Their causes](what-fresh-seeds-found.md) were traced later, and the exclusions were then removed.
