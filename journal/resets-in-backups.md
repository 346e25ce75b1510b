# Resets travel in backups

## Problem

A reset hides facts that a wrong clock has stamped, and left no trace but a term that changes nothing. A backup from before it still has
those facts. So a restore guessed: from terms that look alike, from starts that moved back, and from readings of two backups that contradict each
other. Six scripts showed the guesses failing in both directions. Three brought a dropped 50 back as a complete figure. One retracted
true readings because a producer's clock was fast between two restores, one split a machine in two, and one undid a take-back.

## Decision

A reset adds a [correction](corrections.md) for each stream that loses something. Its span reaches from the first dropped reading to the end of the
last fact. Lists merge by union, so a restore sees which side lacks which reset.

| who lacks it | what happens |
|---|---|
| the backup | the restore leaves out the readings in the span, and the marks between the reset and the span's end |
| the archive | the leader repeats it, with the machine's writes held back. It first looks where the readings lie, and refuses to hide one outside the span |
| the archive, and a producer has written before the span | the same, but the term ends after those readings. The seeded world found this: without it, the dropped facts blocked the agent |
| the archive, and a producer has written after it | the span is retracted for good, and the terms go one by one |

## Options

| option | why not |
|---|---|
| Leave out of every backup what lies ahead when it is read | It needs no record at all, since no reset could then drop what a backup has. But a clock that is a minute fast would lose a minute of acknowledged readings in every restore. |
| Only retract the span | A trial passed four of the six scripts. But the dropped facts stay in the source, and conflict with true ones far beyond the span: number 61 at minute 6 leaves no room for number 500 at minute 8. |
| Run the reset again in the new archive | Its end follows from the facts that the archive has, which are fewer. The terms would differ from the backup's. |
| Guard the repeat with an End fact at the span's end | It needs no new message. But it cannot see a producer's readings before the span, and those would be hidden. |
| Restore only one chain of backups, before producers connect | The least code. But agents of the last release declare at once, and merging archives is documented. |

## Terms go by their since

A reset puts a term before the planned ones, so numbers differ between two backups. Recording each shift would have worked for resets alone.
Matching by since also covers two archives that have each begun a second term. It runs on the leader, so no listing can be stale.

## Clashes

An agent of the last release declares its machine again from its first start, with its own flags. If an administrator had moved the machine or changed its
hold, that contradicts the backup for all of its past. The restore used to declare an alias without readings, or to take another site for another machine.
It now tries every namesake first, changes nothing at a clash, and is told.

For one machine, the archive's source keeps its id and facts, and becomes the term after the backup's, from its first reading on. Copying its facts into
fresh terms was the other way, and an interruption would have lost them. Beginning that term at the backup's time was simpler, but would put the
time between under the agent's site.

## Facts that are sent again

True readings take the place of the dropped ones, in the same slots and often with the same numbers. So a node cannot tell them apart, and a
sender says when it first sent them. The term that a fact states does not serve: a reset that empties a planned term raises no number.

## What it costs

- Files of formats 1 and 2 have no record, so the newest must come first. An older one then leaves to it all that lay ahead.
- With the older backup first, a limit that was taken back stays wide. Narrowing it could undo what a producer has widened since.
- With the older backup first, a reading in the span may be a dropped one or a producer's. The restore [asks](restores-tested.md).
- A reset that was lost with its cluster is in no backup. It must be made again, like any other change.

I expected the code to shrink. The backup package lost about 570 lines and gained about 750, and the nodes gained the repeat.
