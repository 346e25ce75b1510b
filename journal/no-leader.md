# Replication without a leader

## The problem

The main job is answering while a node fails, with a stall of at most 250 ms. A leader for each shard
puts an election into that stall, and funnels reads through a lease or a read index. Readings form a
set that only grows, so the order that a leader provides would buy only one thing: deciding between
two conflicting facts. Any two of three replicas can decide that, because any two pairs overlap.

No leader-based version was built, so this choice rests on that argument and not on a measurement.
Raft is used where order matters, for the inventory.

The price is a protocol of our own. It was therefore model-checked first, and the code runs under a
seeded simulation ([simulation.md](simulation.md)).

## The first draft failed model checking

The draft showed a fact as soon as one replica had settled it, let peers refuse offers, and let a
starting replica check its disk with one peer. It is in `protocolmodel/` at commit `0af3e3f`, as the
cases `design/…` (`go run . -run '^design/'`). With crashes alone, and refusals that last, it held.
With a lost or old disk it did not:

| case | states searched | result |
|---|---|---|
| a refusal is forgotten | 3,263 | rivals both settle |
| a wiped replica copies only what is settled | 417,874 | rivals both settle |
| it also adopts pending facts, and picks between rivals | 389,162 | rivals both settle |
| it freezes rivals instead | 9,840 | stuck |
| an old disk is checked with one peer | 44,245 | an answer lacks an acknowledged fact |
| it is checked with both, without a fence | 3,838 | rivals both settle |

The two shortest stories explain the final rules.

- A offers f, B settles it and shows it. B is wiped and copies from A and C, neither of which has f
  settled. C offers the rival g, and B settles that. So a fact is shown only once it is known to be
  settled on **two** disks.
- A and B save f. B is restored from a backup and asks C, which never heard of f and sees nothing
  wrong. B and C then answer without it. So a start fences and copies from **both** peers.

## From rules to code

| choice | why |
|---|---|
| the store holds confirmed facts only | They are true for ever, so repair, pre-copy and rebuild copy from anyone with no fence. Emptying an old disk drops only its undecided facts. |
| votes on batches, with a bit for each fact | One log record and one message serve 512 facts, and one rival does not hold up the other 511. |
| a barrier lists unacknowledged batches, and counts forgotten ones | Log positions would need an order of arrival that two origins do not share. The list is empty when replicas agree. |
| a copy is a barrier after a fence | Starts, withdrawals and exclusions share one mechanism with reads. |
| the former holder hands its votes to the new one | Treating a move as a wipe needs both peers, so one death during it stopped the shard. |
| a failed fsync moves to a new file | The kernel may have dropped the pages, so a second fsync of the old one proves nothing. |

`go test ./internal/replica -bench . -cpu 8` runs three replicas and their producers in one process,
on real sockets and files. At the first working commit, `8312250`, on 8 cores of a shared AMD EPYC,
one run gave 1.9 million single readings a second, 49 million backlog readings a second, and a barrier
of 0.11 ms for one shard and 0.39 ms for 48. The goals for writes are 3 and 80 million;
[docs/performance.md](../docs/performance.md) has the current figures.
