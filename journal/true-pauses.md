# A pause must be true

## Problem

The agent called every absence a pause. Of two machines with 8 jobs each, one whose agent was stopped, killed or frozen for six
periods gave "8, complete". A `Producer` whose measurement hung did the same. The proof by a mark only shows that the *spool*
took no readings; it says nothing of the machine.

## The agent

With each source it keeps the boot id and three clocks: the wall, the time since boot, and the time awake.

| since the last reading | verdict |
|---|---|
| same boot, not suspended, clock not set | a gap with a reading in every slot |
| same boot, suspended, and awake no longer than one period | a pause |
| another boot, the agent was stopped while systemd said `stopping`, and `--trust-shutdowns` | a pause up to the boot, then a gap |
| anything else | a new epoch, so a tail |

A tail for every absence would be simpler, and as honest. But a gap says that the machine was there, which keeps a count of machines
exact, and a full gap needs no proof: whatever an old spool has forgotten either fits its numbers or conflicts.

A changed boot id alone was rejected as proof of a pause. It does not say when the machine went down, and an agent may have been stopped
for a week before. SIGTERM does not say it either. `wtmp` would, and would show boots without the agent, but not every system keeps it.
It was first read only as a veto, so a boot without the agent passed for a pause where there was no such file. Now it must reach back to the
shutdown and show just one boot since. It was tested on a file of hand-made records.
The check for a shutdown was tested with a stand-in, not under a real systemd; if it fails, the result is a tail.

Even that is no proof. A disk that is rolled back to the shutdown takes `wtmp` with it, and if the life in between had no link, the archive knows
nothing of it either. Counters outside the disk (a drive's power cycles, a TPM's resets) need root, and virtual machines, which are the ones
that get rolled back, lack them. So a shutdown is a tail unless the operator gives `--trust-shutdowns`. That costs less than it seems: the
time was a tail anyway until the machine came back, and the boot always left a gap, so no range across a restart was ever complete.

A suspension stays a pause, since the running kernel counted it. Only rolling back the machine's memory to a suspension, after a life without
a link, could forge that.

Claims that a spool of format 1 had not sent yet become new epochs in the conversion.

## The Producer

`Sample` knows that a reading is due in every slot, so the slots that it misses are a gap. `Record` is harder: the model lets a program skip
slots, and one whose times jitter declares a finer period, so it skips some at every reading.

| option | verdict |
|---|---|
| trust every skip, as before | a loop around `Record` stalls just as `Sample` does |
| trust none | a program with a finer period gets a tail after every reading, and a replay of history loses its pauses |
| distrust a skip beyond the hold, or beyond 1.5 times the shortest step, if the readings' times follow the clock | chosen |

It costs a program with a finer period and no hold one tail, after its first reading. `TrustSkips` gives the old behaviour to a program that
says `Lose` for whatever it misses, as the checker's producer does. It is off, because most programs do not.

## Collectors

`statfs` on a folder whose file system is gone answers for the one beneath. Comparing the device with that at the start misses an agent that
starts while it is away, and fails when a disk is replaced. So the agent compares mount points: the deepest that `fstab` lists or that it has
ever seen, against the deepest now.
