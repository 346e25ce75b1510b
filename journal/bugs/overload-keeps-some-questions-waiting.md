# In an overload, some questions wait instead of getting 429 (partly open)

**Found by** an overload of three nodes of one core, which was run as the nearest test of K23 and K36.

**Shows as.** At five to eight times the capacity, most wide questions get 429 at once. In three of six spells of 15 to 25 s, 13 to 42 others had no reply in 10 s.

**Cause, in part.** The asked node judges by its own queue, and by the pace of recent tasks. A replica that is busier refused a share only by the estimates, which can be a third of the real time.

**Fix.** With 32 of an asker's jobs ahead, a replica goes by the pace too. `TestSharesThatOtherNodesAdmittedAreRefusedByThePace` had a job wait 15 s before.

**What remains.** In four spells after that, one question had no reply in 10 s, and the longest waits were otherwise 6.5, 8.1 and 7.4 s. In two more none waited 7 s. That is too few runs to measure the gain by.
By reading, a share that one replica refuses late can wait again at the next, and under strain slightly cheaper jobs pass an admitted one. The script of this name shows it in some runs.

**Tried, and taken out.** Turning questions away from eight waiting jobs on, if they would wait five seconds. The longest waits were still 5 to 10 s, and it could refuse a cold dashboard's panels.
