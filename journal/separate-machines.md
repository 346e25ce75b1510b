# Format 3 and the storms, on separate machines

## The questions

One host of 32 cores holds only three full nodes. They share a disk and talk over loopback, and the agents take their cores. The third version's
[worst failures](full-size.md) showed only on separate machines. So these are open:

1. Five nodes were still overloaded a minute after 40,000 agents had returned from 980 hosts. How few source hosts show that on 4ed53717, and is it gone now?
2. What do six nodes with TLS answer from 52 billion readings, through a kill, a cold return and a freeze? Where does their time go?
3. Does every acknowledged reading survive real power cuts, under load and during a conversion? One host can only simulate those.

The smallest cluster for that is six machines of four cores, and enough others that the clients' own waits do not count.

Four source hosts did not show the first: the third version recovered in 20 s. So their number is raised in steps, with the earlier run's distances and loss, until it shows.

## The set-up

Six virtual machines of four Zen 5 cores ran the nodes, each in a cgroup of 8 GiB. Five of six cores asked. The sources had four hosts of eight cores, or for two spells of ten minutes 96 of one.
It all took 166 core-hours. 4ed53717 loaded 51.6 billion readings in ten minutes, and had its runs. Its folders were then converted, from 11.2 to 13.5 GiB, in under ten minutes with `GOMAXPROCS=8`.
So **the versions did not alternate:** one disk does not hold both. Each run began on a fresh copy made of hard links, with 20 to 60 s of questions to warm up, and was made once. No answer was wrong in any.

## The storm

One node is killed 25 s before the return. Times are seconds from the return: the median and the last. All questions that failed were wide.

| nodes and agents | hosts | questions a second | live | backlog saved | failed; the last at | connections, of which 2.2 are needed |
|---|---|---|---|---|---|---|
| 4ed53717 | 4 | 100 | 7.5, 20.7 | 7.7, 20.8 | 26; 19 | 3.1 |
| | 96 | 100 | 8.6, 30.0 | 9.2, 30.0 | 46; 41 | 3.0 |
| | 96 | 150 | 11.4, 29.1 | 13.5, 29.2 | 579; the end, at 70 | 3.3 |
| be0f867d | 4 | 100 | 4.1, 14.8 | 13.0, 25.8 | none | 2.3 |
| that, with [fewer probes](calm-clients.md#probes-in-a-crowd) | 96 | 150 | 4.3, 17.9 | 13.5, 25.3 | 140; 17 | 2.5 |
| | 96 | 500 | 6.3, 23.5 | 18.2, 35.1 | 7,208; the end | 2.4 |
| 80a0edf3, likewise | 4 | 100 | 3.6, 12.0 | 12.2, 24.0 | 11; 13 | 2.4 |

**The old collapse was only partly reproduced.** With 96 hosts it took 150 questions a second, not 100. Five nodes answered all of those in the 25 s before the return, and still failed some a minute after it.
One node then lost sight of the others, for 0.1 s. Small questions never failed, as a third had with 980 hosts. We did not try any number between 4 and 96, nor more: beyond 256 machines, these tunnels
delay a packet after half a minute of silence, which is just the length of the cut. That may have been part of the old run.

This version is back to normal after 20 s, and its live readings come in half the time. **Its backlog is no sooner, and every goal for the return is missed.** The five machines are full for 15 s. Less the questions, that is about 4 ms for each agent,
a third of it outside Lacuna. Handshakes were 22% of a node's profile, and over half of that is the hybrid key exchange.

In the two runs from 96 hosts, the one with the largest site had no idle time, and its 3,173 agents took 64 and 80 s, on seven connections each. The table leaves it out. It was another machine than in the old version's runs,
where that site kept up, so we cannot say whether the newer client played a part.

## The headline

Waits are p99 in ms: `light`, `site-week`, `week-hourly`, `week-offset`, `labels`, `everything`, `visible`.

| commit | mix, rate | failed | waits | stall |
|---|---|---|---|---|
| be0f867d | levels 700 | 5,717 | 79, 151, ∞, ∞, ∞, ∞, 104 | 264 |
| | levels 300 | none | 52, 116, 2,081, 2,671, 2,382, 3,028, 75 | 1,085 |
| | `over` 200 | none | 50, 119, 667, 923, 601, 1,514, 69 | 920 |
| 80a0edf3 | levels 400 | none | 68, 144, 3,935, 3,605, 3,721, 4,298, 99 | 299 |
| | `over` 300 | none | 58, 115, 1,397, 1,838, 1,250, 2,008, 88 | 311 |

**The cores are the limit.** A level question takes about 30 ms of them, where the must allows 21, and a node gets only 2.7 of its four. A cold return reads 6 GB ahead in 3.6 s. Otherwise the machines waited for their disks on 0.2 of 24 cores.

| one node, % | levels at 700 | `over` at 200 |
|---|---|---|
| the scan | 68 | 66 |
| of that | groups 19; holes 16; the backlog that is still in the head 6 | folding tiles 35; columns 19; reports 6 |
| rendering; its gzip | 11; 7 | 8; 5 |
| in all that: system calls; stalls at prefetches | 10; 6 | 7; 6 |

**The stalls of a second seem to be the network's.** We first suspected a timer, since one came 5 s after the kill. But each held up only the few shards that two given nodes had to serve without a third.
In later runs the machines pinged each other 20 times a second, and four times a single pair heard nothing for 0.5 to 0.8 s. We never caught both at once.

## Power cuts

Nodes with 4ed53717's files of 10,000 machines for 30 days were upgraded together, beside a paced backlog, live readings, questions and `lacuna check`. The power was then cut ten times in 145 s, which dropped all that was not synced, and the markers:
six times on all nodes, twice on one, and on two within a second. Three nodes were still converting at the last cut, and all six at the one before.

| | |
|---|---|
| start to ready | 0.9 to 3.9 s, with no flag |
| `lacuna check`, on 13 of the 72 shards | 65,149 facts acknowledged, 23,838 answers, and no promise broken. It made no backups |
| the feeders' 5.4 million readings of backlog, and their live ones | every source had all that was acknowledged |
| `sim verify` of each metric's sums by site and day | 4.34 billion readings agree with the truth |

Beside that load a node converted only 4 to 10 MB a second, since chores rest while questions wait.
