# Testing restores and waits

## After "no restore will come"

The wait ended at once, but each producer asks only every 30 s. Totals in between were complete without it.

| option | outcome |
|---|---|
| Keep the doubt for a minute | A guess. A producer that has no token yet, or no link, takes longer. |
| Keep each site's wait until the vouch | It leaves other sites answered, but misses the sites whose producers have not been heard at all. |
| Treat it as the restore of an empty backup | Chosen. It needs no new state: all time is unconfirmed until the vouch. One stray spool now costs two commands. |

## A newer backup after an older one

If a producer wrote in between, the restore decided by itself. It took a reading in the time of a reset for a dropped one once that time had passed, and
for the producer's while it lasted. And it gave a term that no longer fitted another name. Both are clashes now, found before anything changes.

Only a reading that still lies ahead is known to be false. I looked for a proof for the others, and found none. A backup's time does not bound its
facts, since its sources are read later. A producer's backlog arrives long after its time. So the restore asks, also if no producer has written.
Newest first never asks this, and one command with all the files takes that order.

The leader applies the same limit with the machine's writes held back, so a backlog that arrives after the check is not hidden either.

The seeded world found a third answer. An agent had written true readings into a planned term, ahead of which a false one still lay. Dropping would retract the
true ones, and keeping would show the false one. A reset in the new archive loses nothing, so the refusal names that first.

With `--drop-readings`, a producer's readings after the false ones still cost a hole and a second name. I did not narrow the retraction to the time after the last
true reading: a dropped mark may claim a pause before that.

## An agent that returns during the restore

With six agents of the last release replaying their backlogs, one declared its machine between the check and the restore's declaration, in one run of two. It was refused
in spite of `--one-machine '*'`. Such a machine is now checked again, and goes as the restore was told.

## What held

| tried on real processes | result |
|---|---|
| the leader killed six times while 150 resets were repeated | the same totals and terms as in the old archive |
| a restore of two files, killed at seven moments | refused until the vouch, and whole after another run |
| a cluster lost twice, and a rehearsal beside the live one | the new agent waited and named the mend; the live cluster saw nothing |
| queries, PromQL, `/v1/now`, availability and the page, in doubt | refused with the mend. The page was tried only after a restore |
| a write token of one site | it cannot name another site or end a wait. That site's token still gets answers |
| the time from the loss to the new declaration | a tail under a write token until it is admitted, and whole under an administrator's |
| a take-back beside an agent that had seen the retraction | it stays, also through a restore |
| expiry and a restart, in doubt | the doubt stays for the kept days |
| two backups of the last release around a reset | oldest first is refused, and one command gives the right figures |

Of the 18 tests of the earlier guesses, 15 pass unchanged. One interrupts a request that is no longer made. Two demand a guess from a backup that records no reset: from an
earlier start, and from two values in one slot. The second is now reported as a conflict.

Two rules remain for resets that left no record, and I kept both. A start that a later state has moved back can only come from a reset. And leaving out facts stamped after the
backup began gives a hole, in time that a backup never promised.
