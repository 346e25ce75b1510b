# Terms

**Problem.** A declaration could only widen. An agent restarted with another label, a shorter period or a lower maximum
changed nothing, one with another site became a second machine, and a revived machine's readings were dropped. The rules
for terms were given. What was open is where they live.

## A term is a machine with an id of its own

| option | for | against |
|---|---|---|
| one source with a list of declarations | no seam in the numbering: a gap over a change stays a gap | the period is in every stored fact, page and packed hole; slices and summaries are by site; conflicts, limits and expiry would each need to know the list |
| **an id for each term** | replicas, stores, repair and the level arithmetic are unchanged. The End facts of a retirement already settle the race with writes | a source cannot see the numbers of the term before |

Only the second was built; the first changes the stored format. The inventory's record gained seven fields, all zero
in old records, which is why it stores the number of terms before a term, and not its number.

Terms stay on their shard even when the site changes. The price is a slice of the new site on the old site's shard, so
a question about that site may touch one shard more. The gain is that a question by machine, and an `over` question
that must join terms, never merges buckets of one machine across replicas.

## The gap from before the seam

Term 2's first fact, reading 6, makes its timeline see a gap of five readings since the epoch began. Most of those are
in term 1. I first meant to rewrite that hole in each snapshot. But the census counts stored readings from the numbers
in the holes, and repair compares holes, so both need it unchanged. It is now turned into a tail where the timeline is
read for a source's life (`Hole.inLife`), in the place that already cut the first tail to the start.

That tail is listed with the seam as its epoch. With the real epoch and a count of 0, `lacuna machines close` would
send a mark that the archive might accept, and which would put term 1's readings into term 2. The stand-in conflicts.

## Joining terms in `over` questions

Teaching the fold about terms would put a branch into its inner loops. Instead, the few machines whose seam lies in
the range and whose terms share a group are taken out of their slices, and folded by plain code in tasks of their own
(`scan/terms.go`). Their slices lose the summaries for that question. A selection without terms pays one flag a slice.

## What I got wrong

- **A listing did not declare itself again.** It left infinite limits out, and an omitted limit carries over, so a
  restore narrowed a limit that a term had lifted. Such a limit is now listed.
- **A default `since` moved between drafts.** The leader drafts, saves the End facts, and drafts again at a later time.
  Both drafts now count from the first time, and the reply is 503 if that has passed.
- **Refreshing for an end and a site is not enough.** A node that missed a shorter period refuses a run for two readings
  in a slot before any replica can tell it of the End fact. Every refusal that rests on the declaration now refreshes.
- **Tokens were checked before the leader.** That was sound while a site could not change. It is now checked in the draft.
- **The first binary encoding would have hidden holes.** Its decoder joins the records of one name and keeps the first
  report. Those clients get one entry for all terms.
- **A restore could not follow an agent** that had declared term 3 anew, since terms 1 and 2 came too late. Backdating
  may now add terms before the first kept one, which also lets backups be restored in any order.
- **A term for a missing hold was begun for any machine with samples.** A relay that backfilled dead machines gave each a
  term from now on, which is an endless tail and can no longer be retired in the past. It now waits for a present sample.

## The spool

The spool stores the flags that it last applied, one by one, and a term carries only those that changed. With a single
checksum, a changed `--period` would also have wiped the labels that an administrator had set.

The request itself is not stored. After a restart nothing is sent until the listing has been seen, and that tells the
outcome. If the seam has passed by then with another period, each reading since gets an epoch of its own. That costs
a tail between each two, but needs no knowledge of which slots were due.

A missing hold is always given by a term, even with an administrator's token. Backdating it would make the false
pauses of the first agent trusted.

A relay pauses between any two samples, since its period is finer than its interval. Without a mark through the seam and
an epoch there, every term of every relayed machine would leave two tails for good. The relay also forgets the pace that
it has learnt when `--interval` changes: with it, going from 30 s to 60 s left 26 slots unknown in seven minutes.
