# A starting node catches up before all else

At full size a node took 15 s to get ready in a storm, and 159 s to rebuild 11 GiB. The goals are 3 s, and 300 MiB/s.

## Where a start's time went

Three nodes of two cores held 100,000 sources each, for five days with 400 gaps a week, which is about a full share's holes. One missed the backlog of 18,500 agents.
It was ready after 4.3 s and 6.3 s of processor time, or after 6.6 s in the middle of the storm. These are profiles of 4 s, with files of format 2.

| seconds of processor time | the starting node | each peer |
|---|---|---|
| making trees of holes from the index | 1.2 | |
| facts, **which both peers gave in full** | 1.4 | 2.4 |
| flushing | 0.5 | |
| **merging files** | 0.7 | 1.8 |
| **questions and warming,** on cold caches | 0.6 | |

So no single step explains 15 s. The work was half waste, and shared the cores with all else. We had expected the lists of old holes to dominate, and they did not show.

- A replica now pulls from one peer first, and each peer is first for half of the shards. In a test that takes the bytes from over 1.5 times the facts to under 1.25.
  The first draft gained nothing: the second pull sent a request that it had made before the wait.
- Merges wait at both ends while large replies pass, for a minute at most.
- [Nobody asks a node that is starting.](slowest-moments.md)

## A rebuild

- **Today came fact by fact.** A day came as files only if the taker had nothing of it, and a replica that rebuilds takes live facts. A peer's files now replace a few of its own, and the facts that they lack go to one more file, in the same commit.
  This was found by reading. By the costs above, half a day of a full share is about 40 s of processor time.
- The limit of 128 MiB/s is gone. Each giver raises its pace until its barriers or live writes take a quarter and 3 ms longer than before. Only the giver can see that, and it needs no message.

**The giver's index is not copied.** It is true only beside every file that it covers, and files are merged during a copy. So a shard would have to be committed at once, and could not resume.
With 16 times the usual holes for each byte, making and saving indexes was 54% of the taker's time. It is the next thing to try.

## Figures

Three nodes held 10,000 machines for 90 days, in format 3, on a host with a load of 40 to 80. "Before" lacks this page's changes, but passes starting nodes by. For a rebuild, a third of one node's shards were deleted.
Each figure is one run, and includes the start.

| seconds to ready; the node's processor time | before | after |
|---|---|---|
| a start in a storm of 9,800 agents, on two cores | 3.0; 5.6 | 1.7; 3.0. On a busier host, **3.9**; 4.3 |
| a rebuild of 1,537 MiB beside those agents' live writes, on two cores | 15.4; 17.6 | **12.8**; 14.6 |
| of 1,455 MiB while they connect, on four shared cores | 16.8; 24.4 | **15.3**; 23.1 |

**The goal of 300 MiB/s is missed: these are 95 to 120.** The taker used 1.1 to 1.5 cores, so the givers' pace or the shared host held it back. We did not find which, and made no run on a quiet host.
**Nor is it shown that others' waits stay within 1.5 times.** The p99 of live writes was 533 and 688 ms in the two rebuilds, against 258 and 340 before. That of wide questions in the first was 612 ms, against 1,631.

## The rebuild at full size

These ran [on separate machines](separate-machines.md), beside 150 level questions a second and a paced backlog. The profile showed three limits.

- **Each giver stayed near its least pace.** Waits grow while a node is away, whatever is copied, and givers blamed their files. They now learn what is usual at the least pace.
- **The taker built a shard's index anew for every 32 MiB,** which with its garbage was about two fifths of its time. Files now wait on the disk, and 256 MiB are installed together.
- **Eight shards had one piece each on its way.** Now 20 have, in no more memory.

| | MiB | seconds | MiB/s | p99 in ms before and during it: small; wide; live |
|---|---|---|---|---|
| before | 7,134 | 49.9 | 143 | 34, 56; 215, 818; 32, 73 |
| again | 7,135 | 55.8 | 128 | 29, 46; 207, 398; 23, 40 |
| all three, which were not run apart | 7,129 | 29.9 | 238 | 33, 56; 174, 525; 27, 70 |
| and each file is verified as it ends; a whole node | 13,904 | 49.1 | 283 | 35, 56; 186, 562; 26, 61 |

In the third run, files had left the cache by the time of their install, and reading them again took a quarter of the taker's time. In the last, `write` takes 43% and indexes 12%, so copying the giver's index would gain little now.
**Others' waits still miss their goal of 1.5 times.** They did at half the pace too, and a node that is merely dead raises them about as much.
