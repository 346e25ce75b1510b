# Rivals on slow disks

An upgrade test on an overloaded machine broke P7: with one node down, two writes got 503 after 10 s, "a conflicting fact
is being decided". No log was kept, so the cause below is one that gives the same symptom, and is not proved for that run.

Each survivor holds one of two rivals, and one must withdraw. The seats' waits differ by 200 ms. Once a withdrawal takes
longer than that, both withdraw at once, both producers send again, and both take their votes back. That repeats until
chance parts them. The earlier release does the same: in the simulation, its figures are identical.

Now, after two withdrawals at once, the higher seat lets the lower go first. Only timing changes.

In the simulation, with production's timing, the third replica excluded and every job of a node delayed by 200 ms, 40 pairs gave:

| head start | median | over 10 s | withdrawals | verdict |
|---|---|---|---|---|
| none | 15.0 s | 27 | 636 | |
| twice the whole withdrawal | 6.5 s | 6 | 284 | too short |
| eight times the whole withdrawal | 4.0 s | 0 | 114 | That includes the 3 s wait for a fence-out, so it would hold up fast disks too. |
| 16 or 32 times the replica's own sync | 4.0 to 4.1 s | 0 | 118 to 120 | One sync can happen to be quick, and the two collide again. |
| eight times the wait for the first copy | 4.0 s | 0 | 114 | kept |

On real processes, six pairs were sent just after a clean stop of the third node, and six more after those. Each
`fdatasync` of the survivors was delayed.

| delay | writes with 503, before | after |
|---|---|---|
| 200 ms | 4 of 72 | 0 of 72, the slowest in 6.6 s |
| 350 ms | 16 of 24 | 0 of 48, the slowest in 9.0 s |
| 500 ms | 14 of 24 | 8 of 24 |

What stays is the length of the path: a fence-out, one collision and one withdrawal alone are about 20 syncs in a row, and a request
has 10 s. A fact that an End has defeated is also withdrawn, so it may wait out a head start.

## What the mend costs

This was found by reading, and not run. The pause holds up all of a replica's withdrawals, also once the lower seat has died. A stall of 1.25 s in the middle of one
gives the full 10 s, in which an unrelated pair of rivals can get 503. The pause should end when the lower seat is no longer a voter, and a stall should not pass for a slow disk.

It now holds only while the lower seat can vote, and never for a fact that the store contradicts. In all other cases that seat ends the contest by its own withdrawal, so the pause's length
no longer matters, and a stall need not be told from a slow disk. Taking the lesser of two timings would have cost slow disks one more collision. The 20 syncs stay, with [a script](../e2e/known/scripts/cluster/rivals-on-slow-disks-time-out.py).

## A rival that is sent twice

The recorded check got one 503 after 10 s, with one of six nodes frozen, while ordinary writes took 0.9 s. The first guess was the 20 syncs. The logs
disagreed: one survivor withdrew the same fact eleven times in 10 s, and the other never withdrew its rival, which won in the end.

The client had given up twice after 1 s, and sent again. A node carries on with a joined write for up to 10 s after its client has gone, so the fact was pending in several batches.
A withdrawal took only those that were old enough, and refused. The younger one kept the vote, and by its turn the older had been sent again. The vote came free
at the first withdrawal that began after the last abandoned request had run out. The other survivor's silence fits a head start, which is not logged.
The refusal's words, "not serving", were a false trail: they fit the frozen node, which had woken and was starting again, and a request reports the last error that it heard.

The simulation repeats it, with the set-up above and each rival sent twice, up to 1.1 s apart. Of 40 pairs:

| design | median | slowest | over 10 s | over 10 s, with jobs of 340 ms | verdict |
|---|---|---|---|---|---|
| each rival sent once, for comparison | 4.1 s | 4.6 s | 0 | 0 | |
| as it was | 8.2 s | 21.5 s | 15 | 28 | |
| no vote for a write that overlaps a refused fact | 3.3 s | 6.1 s | 0 | 2 | It changes the rules for writing. |
| wait until what is sent again is old enough too | 4.6 s | 10.3 s | 1 | 2 | slower |
| rest 100 ms if a vote came during the withdrawal | 8.2 s | 24.2 s | 14 | 28 | no use alone |
| withdraw all votes for the fact | 4.1 s | 5.0 s | 0 | 0 | The next withdrawal can begin before the fact is sent again, and miss it. |
| the last two together | 4.0 s | 5.0 s | 0 | 0 | kept |

The losers were a few lines each, and were not committed. A withdrawal's safety rests on its fence and copies, and not on why a vote was chosen, so no rule changes.

What stays: only facts with the same first and last reading count as one, so a producer that cuts its runs differently each time could still keep a vote. That was not run.
With jobs of 340 ms, 2 of 200 pairs, sent one to three times each, still took over 10 s. Before, 70 did.
