# The commands for Slurm and HTCondor

The documented commands stored wrong counts as complete. They were tried as the user `nobody` on Debian's Slurm 22.05.8, with two nodes, a hidden partition
and one closed to a group.

| command | result |
|---|---|
| the old one, with 8 jobs running | 3 and 5 on the two nodes: it missed two hidden jobs, and counted two twice |
| the same with `--all`, with 10 jobs | 6 and 6 |
| counting a job on its `BatchHost`, with 10 jobs | 5 and 4: a job from `srun` has `localhost` there |
| counting it on the first node of its list, with 8 jobs | 5 and 3 |
| the queue, with 4 jobs waiting | 1 without `--all`, and 4 with it |
| any, with `PrivateData=jobs` | 0, with exit status 0. So the commands ask `scontrol` first, and fail |

`BatchHost` was the obvious choice, and only the real thing showed it wrong.

HTCondor's `condor_status` 25.7.2 was run on a file of 11 slots in different states, without a pool. `-claimed` gave 6, and the constraint on
`Activity` gave the 3 that run a job.
