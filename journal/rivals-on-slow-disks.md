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
