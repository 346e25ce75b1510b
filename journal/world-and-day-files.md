# The seeded world, as a guard of day files

## The problem

[Format 3](format-3.md) stores figures that serve only for some cuts of the facts, and only while a declaration stands. The [seeded world](seeded-world.md) lasts a few minutes,
and a checkpoint came every ten. Its one large slice had one pace and an hour of history. No limit changed, nothing expired, and every cluster had the newest features.

Counters in the store showed how many of seeds 1 to 30 got how far, before their last comparison:

| | before | now |
|---|---|---|
| read a day file | 21 | 29 |
| read files of two days | 9 | 25 |
| read two parts of one day | 5 | 21 |
| merged | 8 | 21 |
| deleted expired days | 0 | 3 |
| processor seconds, side by side | 201 | 192 |

Of the lists of seeds 1 to 320, 176 now have a history, 74 an upgrade, and about 70 a flipped bit. 99 have a history that is big enough for totals: 43 with long holds, and 33 of unrounded floats.
Those are counts of lines, from before format 3 was built, so they do not show that its totals serve. The new lines take the place of others, so a seed has fewer actions on agents and restores.

## Choices

| question | options | chosen, and why |
|---|---|---|
| where days of data come from | longer runs; a longer past for the fleet; histories that the operator sends | histories. A virtual minute costs 0.5 s, and the fleet's truth needs a value that stands for 10 s. The harness knows which readings of a history are stored, so any pace, jitter, pause and hold has a truth, and `stored` is exact |
| how to catch a figure that rests on an old limit | bounds contain the truth; bounds contain both extremes | both extremes: each absent reading at its least, and then at its greatest. True values lie within the old limits too |
| how to catch a wrong last bit | exact arithmetic in the harness; compare answers | compare. After each change every question is asked at once, while the new facts are in the head. Each later answer, from any node, must equal that one. It also spares the harness most of its sums |
| how to cut files | only `TidyEvery` and restarts; two methods on the node | both. A restart empties the caches, and a whole day is merged only after a quiet hour |
| the older release | its program; this one with fewer features | fewer features, since a process cannot share virtual time. The upgrade test in `e2e` runs the real one |

## Wrong guesses

Three bugs were planted in the store, to see whether seeds 1 to 16 find them.

| bug | seeds that failed at first | now |
|---|---|---|
| a scan skips a day's later parts | 13 | not run again |
| a merge drops marks | 0 | 2 |
| expiry leaves no floor | 0 | 2 |

- **Repair hides bugs of files.** The last restart took one node at a time, so each got the lost marks back from its peers' memory. All nodes now stop together first.
  For the same reason, a run fails if a node sets aside a day file though none of its files was damaged.
- **Shortening the retention deletes nothing for a minute or two,** and most runs ended sooner. `await-files` now waits for it.
- Two failures were the harness's own. A machine that returns, and whose agent is killed before its first reading, need not count as running. And a backup from before a hold was given needs `--trust-pauses`, as its refusal says.

## Left out

A history has one term, and its questions have no expressions. Cells near a retraction are held only to `stored` and to equal answers. While a lost cluster is not yet healed, histories are not asked.
Backups, terms and relays finish an upgrade before they begin.
