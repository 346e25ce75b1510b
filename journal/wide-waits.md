# What wide questions wait for

## The problem

In the storm, wide questions had a p99 of 0.4 to 1.5 s, against goals of 75 to 300 ms. All four classes had the same p99, though their costs differ fourfold. So they stood in one queue.
[Slots](admission.md) had also left three faults under heavy load, and some expressions got 413 on small nodes.

Real runs are of three nodes of two cores with 10,000 machines. Other programs shared those cores and the disk. **Three pairs of real storms showed nothing:** a week's p99 was
3,404, 1,967 and 381 ms before, and 3,280, 718 and 513 after. So the rules were compared in a model.

## The model

A test, which [has since gone](the-door.md), played the headline's wide questions, at 320 a second in all, on the real scheduler with a virtual clock. Two nodes of four cores are left.
For 16 s of 75, questions about over eight days also read a disk, as they do after a kill. The spread of costs is a guess. Each cell is the p99 in ms of a week, labels and 90 days.

| share that they need of the cores; of the disks | 0.5 | 0.7 | 0.9 | 0.5; 0.8 | 0.5; 1.1 |
|---|---|---|---|---|---|
| before | 41, 126, 145 | 198, 267, 352 | 803, 835, 866 | 435, 450, 456 | 1606, 1626, 1706 |
| A: a core that a read frees goes to the job with the fewest tasks under way | the same | the same | the same | **42**, 297, 483 | 415, 1011, 1575 |
| B: brief questions always have half the slots | the same | the same | 796, 835, 892 | 425, 450, 438 | 1592, 1622, 1682 |
| A and B | the same | the same | 796, 835, 892 | 42, 297, 483 | **102**, 998, 1632 |
| those, and a job is passed for four times its cost, not two (chosen) | 34, 135, 163 | 153, 301, 386 | 769, 822, 919 | 37, 295, 480 | 85, 1000, 1608 |
| A and twice the slots | 41, 126, 145 | 199, 273, 359 | 797, 833, 872 | 42, 297, 483 | 261, 954, 1647 |
| A and slots apart for brief and long questions | 41, 126, 145 | 199, 273, 359 | 1299, 1257, 708 | 42, 297, 483 | 124, 1013, 1649 |
| A and no limit on slots | 41, 126, 145 | 199, 273, 359 | 796, 832, 876 | 42, 297, 483 | 254, 950, 1647 |

Each loser was one line, and none is committed.

- **A wrong guess:** in a traced overload, a question waited 1,280 ms for its slot and then took 130, so I blamed the slots. Without them the same queue forms at the workers.
- **The scheduler's own part was at the disk.** One job that read took all sixteen workers, and cached questions waited beside idle cores.
- **The rest is processor time.** The goals hold while wide questions need about half of the cores that all else leaves them. At a mix of 17.6 ms, I estimate that they need over nine tenths of what two nodes leave.

The trace showed two more waits, which the model lacks. The asked node's own share parsed its selector as a heavy job: 10 µs of work, after a mean wait of 52 ms, before the scan even queued.
And a scan that had ended still took its empty turns. Steps under 0.2 ms now run at once, and a job can say that it has had enough.

## The faults under load

| | cause and mend | before | after |
|---|---|---|---|
| twelve 90-day questions at a time, while small ones fill the cores: median, s | A low priority gets a few hundredths. After 250 ms, a thread for every four cores runs them at the ordinary one | 1.2, 1.6 | 0.66, 0.53 |
| backlog beside busy loops and a wide question: million readings a second | It yielded to the other program. The process's own clock now tells who has the cores | 1.2; under 0.9 | 1.7, 1.8 |
| a stream of readings in a flood from its own asker: MB/s | It was part of the flood. It now is a user of its own, and gives way for one second and not for one each page | 429 | 0.22 |
| | Each page also rested for as long as it had waited | 0.22 | 0.74 |

Beside a light load that stream has 5 to 7 MB/s, so a flood still slows a backup to about a tenth. The waits of 4 to 10 s that `lacuna bench overload` had shown were not reproduced.

**What it costs:** at about four times the capacity, the small questions' median rose from 9.0, 6.0 and 4.6 ms to 14.5, 11.1 and 6.0, and their p99 from 149, 114 and 38 to 162, 115 and 61.
Three pairs of `lacuna bench overload` on these cores could tell nothing: for either build, between none and over 90% were prompt.

## The 413

`count(m > 20)` asks for each machine's level at some instants. Machines with several terms are scanned 64 to a task, and that task held the curves of all of them over the whole range,
at 14 MB a day for a period of 500 ms. It now takes one at a time. On the archive of [that check](format-3-checked.md), the most that any expression held fell from over 255 MiB to 132.
My first two guesses, short runs and dense sources, reproduced nothing. Logging who grew the account found it at once.
