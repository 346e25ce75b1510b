# Recovering from an overload

## The problem

[Two single runs](headline-three-times.md#overload) were normal again 5 and 8 s after an overload, against a goal of 3. We suspected [the scheduler's changes](wide-waits.md).
The benchmark now prints each second of a recovery, which shows what is not yet normal.

## The cause

Recovery is slow when **small questions alone exceed the cores.** Wide ones have become cheaper, so the capacity has risen, and ten times that now has about as many small questions as the cores can answer.
What is not answered is asked again for ten seconds. Those tries wait for handshakes, where nothing tells them from new questions. So the least time to recover is the unanswered ones over the rate that the node has to spare.

Three nodes of one core with 10,000 machines show this at five times their capacity, since small questions are a fifth of their mix. One node answered about 500 a second of 800, had 2,900 handshakes waiting,
and was normal after 10 s. Meanwhile it let in about ten wide questions a second, of a flood of which it refused nine in ten anyway. We estimate those at a quarter to a third of its core.

## What was built

| | change | why |
|---|---|---|
| A | A wide flood gets no turns while the same user or asker has a queue of small questions | One wide answer costs dozens of small ones. Other askers, backups, and wide questions that are no flood are not held |
| B | A flood ends for first tries once none of those waits | New tries kept it going for ten seconds, in which any new question was refused after a second |
| C | The Go client gives its retries to its newest calls | A later question that was refused once had no better chance than a thousand old ones |

Each has a test on a virtual clock. **On real nodes they were not timed one by one.**

`lacuna bench overload --nodes 3 --machines 40000 --days 9 --memory 0 --loads 5,10 --duration 6s --capacity 445`, in turn, on a virtual machine that ran nothing else:

| | before | A, B and C |
|---|---|---|
| normal again, s; goal 3 | 1, 2, 2 | **8**, 3, 1 |
| questions that failed after ten times | 7, 10, 10 | 51, 4, 1 |
| at ten times: small ones in 250 ms, % | 72, 66, 75 | 37, 81, 88 |
| answers a second | 3,183, 3,165, 3,175 | 2,300, 3,281, 3,504 |
| at five times: the slowest reply, s; goal 2 | 1.5, 1.5, 1.6 | 1.6, 1.6, 1.5 |
| others' wide p99 beside a greedy user, times; goal 2 | 1.0, 1.1, 1.1 | **2.1**, 1.2, 1.5 |

In the first new run the machine's cores waited 29 s for their host's, against about one in the four later runs, and the benchmark sent 1.3 s late. The first old run waited longer still, but included the load of the archive.
No run was repeated. In all six, no peer was lost, no write failed and no answer was wrong.

**The suspected regression did not show:** the scheduler as it was met the goal three times. So these runs show no gain in the time to recover. The two quiet ones show more prompt answers at ten times, and fewer failures after it,
and for that the changes stay. The disturbed one shows that the slow recovery remains whenever the cores fall well short of the small questions. On the nodes of one core, at three times their capacity, A and B gave 4 s against 5 in one pair.

**What it costs:** an asker who floods with both kinds gets next to no wide answers until its small ones no longer queue.

## Not built

| option | why |
|---|---|
| Nodes tell each other what they refused | A try at another node passes for a first one there, for up to three seconds. That is within the goal, and it needs a new message |
| Drop the thread that runs wide tasks at the ordinary priority | It was 11% of the profile above, but wide questions that have a turn would again take seconds |
