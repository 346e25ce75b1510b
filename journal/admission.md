# Slots ahead of the plan

## The problem

Questions alone brought the archive down. At five times its capacity, under a sixth of the small ones were answered in 250 ms, and nodes lost
their peers. A question was refused only after its plan, by estimates of its cost, and so many were let in that all were late.
This entry replaces the admission of [overload](overload.md), and the clocks of [the wide questions' share](bugs/backlog-starves-wide-questions.md).

## What was built

[The manual](../docs/internals/scheduling.md#overload) has the rules. These are the reasons.

- **Slots are at the node that is asked.** They bound every replica's work too, with no new message.
- **A wide question is told by counting** the machines that match, which copies no sources.
- **A flood is measured against what was let in lately,** and not in milliseconds of work. A fixed longest wait would refuse a dashboard of slow panels,
  and the questions behind a stall. The scan's cost changed severalfold while this was built, and the rule did not.
- **A refusal comes after a second.** That is all that slows a client which asks again at once. The price is a connection for each waiting question.
- **A read first tries the file cache alone** (`RWF_NOWAIT`), and one more task may run while it waits for the disk. More workers at all times would take
  the spare threads that heartbeats need. This is tested on a virtual clock, and its gain on a real disk was not measured.

## At size

`lacuna bench overload --loads 5,10 --duration 6s`: 40,000 machines for nine days, three nodes of four cores, TLS, all three kinds of client, on an idle
machine. Three runs of each, in turn. "New" has all changes up to "Let askers connect slowly…", and also format 3's scan. Each was offered multiples of its own capacity.

| | 4ed53717 | new | goal |
|---|---|---|---|
| capacity, a second | 590, 619, 556 | 422, 355, 386 | |
| one site's questions take, % of the mix's time | 18, 22, 17 | 8, 7, 8 | |
| 5×: small in 250 ms, % | 15, 2, 13 | 100, 100, 100 | 90 |
| 5×: slowest reply, s | over 10 | 1.6, 2.0, 1.8 | 2 |
| 10×: small in 250 ms, % | 0, 0, 1 | 90, 77, 87 | |
| 10×: answers, % of those at 5× | 49, 59, 51 | 192, 183, 193 | 80 |
| 10×: live write p99, ms | 1,975, 7,590, 627 | 110, 98, 151 | |
| peers lost | 1, 2, 2 | 0 | 0 |
| normal again, s | over 12 | **over 12** after 5×, and 5, 6, 5 after 10× | 3 |
| beside a greedy user: others' failures | 36, 16, 5 | 0 | 0 |
| their wide p99, times | infinite | **4.0, 2.0, 4.1** | 2 |
| a node's memory, GiB | 6.3 | 1.2 to 1.3 | 2 |

The new program's 10× is more questions than the old one's 5×. At the old one's 10×, the benchmark seems to have run out of its 20,000 descriptors.

**Recovery** failed only for wide questions. Eager clients tried theirs again for ten seconds, which kept the wide queue flooded, and the Go clients, which
give up, lost new ones. A node now remembers what it refused, and puts those last. **The greedy user's** jobs went back by its recent use, about a second,
but waited that long anyway, and so became due. Users are now compared when a task is chosen. Both mends came after these runs.

## Each change

These are single runs on three nodes of one core, which other programs shared. Trust only large differences.

| change | without | with |
|---|---|---|
| slots alone, where small questions by themselves exceed the cores | | 510 and 941 answers a second, and a peer lost |
| light jobs queue for a core (on another archive) | write p99 389, 464 ms | 283, 93 |
| all work of a wide question is heavy (the scan changed too) | 83% of small ones prompt | 100% |
| askers connect slowly while small questions wait; plain clients at 20× | 609 answers a second; write p99 538 ms | 836; 183 |
| the same, all clients, answers at 10× against 5× | 50% | 81% |
| the oldest job has every other turn (the scan changed too) | slowest reply after 5×: 8.2 s | 5.1 |
| spare slots only beside someone who holds many | slowest reply at 5×: 3.9 s | 7.8 and 2.6, so no gain was shown |
| new tries go last | normal 4 s after 5×, twice | 0 s. In that run 93% were prompt, and the slowest reply took 4.2 s |
| modest users first at each task | wide p99 beside a greedy user: 1.7 to 1.9 times | 1.6, which shows little |
| lost: "Try refusing a flood of small questions at once" | 911, 1,000 answers a second | 1,104, 639 |
| lost: "Try half the slots while the queue is long" | slowest reply 2.6 s | 6.1, at a fifth more load |

A headline run on those nodes, with a kill, a restart and a freeze, refused nothing at 160 questions a second, about three quarters of what two of them can do.
Wide questions beside backlog, handshakes and another token's small questions still all succeed, with medians of 0.37, 0.55 and 0.33 s. At eight times
the capacity in slow questions, the longest wait is 5.0 s.

## Wrong guesses, and what is left

- We judged each user's flood apart, and then its asker's. A dashboard that came just before another's flood was then refused with it. Now the queue is judged, and then someone is blamed.
- We took estimates to separate the classes. A week of every site came out light on a small archive, and its flood sat among the small questions.
- Where small questions fill the cores, wide ones that have a slot get only a few percent of them, and take 4 to 10 s.
- A mild overload queues for about three seconds before it counts as a flood.
