# The slowest moments of a fault

The goal is a longest stall of 250 ms when a node is lost or returns. Questions waited up to 4 s when a zone came back.

Six nodes in three zones ran on eight cores of a busy host. Each had three clients, which wrote to 48 sites, asked about all of them, and declared a machine.
A figure is the longest time between two successes at a node that the fault left alone. It includes a pause of 20 ms, or 100 for declarations. Each is **one run**.

| seconds | questions before | after | declarations before | after |
|---|---|---|---|---|
| the leader is killed | 0.12 | 0.10 | 0.87 | 0.24 |
| the leader is frozen | 0.19 | 0.10 | 0.84 | **0.65** |
| its zone is killed, and returns | 2.80 | 0.19 | 0.78 | **0.30** |
| its zone is frozen, and wakes | 1.62 | 0.15 | 0.87 | **0.62** |
| a rolling restart | 0.35 | 0.06 | 0.93 | 0.18 |

The zone was away for 45 s before, and 35 s after. Writes waited at most 0.49 s before, and 0.15 after. The changes were run together, so only the last column below says what each gains alone.

## The causes

We logged every call that took over 150 ms. We had guessed at barriers that wait for a pull, and at declarations that cannot spread. Neither showed.

| cause | mend | alone |
|---|---|---|
| **The budget for hedges is empty when it is needed.** A hedge costs 1 ms for each shard, and a small share earns microseconds, so jitter spends it all. One question sat at a returning node for 1.4 s | A reserve for shares that take four times the usual and 60 ms more | In a test, 100 stuck shares are hedged where none was |
| A node was asked as soon as it answered heartbeats. After a wipe, it first read 817 revisions, for 0.9 s | It comes last until its echo first says that it is ready. That bit was there already | Not timed |
| Each record of the inventory compiled its gob types anew | A decoder that knows them gets only the value | 258 to 51 µs for an empty change. 2,300 real ones still take 0.3 to 0.9 s |
| Raft's library elects only once most followers' random timers have run out | Followers that miss the leader compare notes, and the best stands at once | A successor led 0.25 s after a freeze |

Free hedges for stuck shares would have broken the bound on what hedges add to an overload. A faster refill of the one budget would have spent more on jitter.

After these runs, a declaration also leaves a silent leader as soon as another is known, where it waited for 400 ms. That was not timed.

## What stays

- A question that meets a half-done declaration waits for the election. Beside a frozen leader that is just over the goal.
- Rivals beside a silent replica wait up to 4 s, by rule 18. They were the only slow writes that we found at sound nodes.
- We did not reproduce stalls of over 2 s when a node is cut off just after a wiped one is ready. With six nodes on three cores, the worst question took 0.47 s then, and 1.0 s at the wiped node's return.
