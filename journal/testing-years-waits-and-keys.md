# Testing old holes, waits and node keys

Somebody who wrote none of them tried [old holes](old-holes.md), [waiting](waiting.md) and [node keys](node-keys.md) on real processes. The host was busy, so times are rough.

## Old holes

Two clusters of three got the same writes and questions. One was built to seal nothing, and the replies had to be equal. Each machine's count and sum were also held against what was sent.
The histories had 260 or 400 days of streams and targets, with gaps, pauses, marks and epochs, many of them on a volume's edge. Ten runs had 14 machines, and a build that made volumes sooner. Four of those began on the released program, without targets.
Two runs had 150 machines and the ordinary build.

A whole run asked about 2,100 questions: levels, `over`, readings, availability, outlines, PromQL and waits. Between them came late and conflicting facts, kills of one node and of all, damaged, cut and deleted volumes on every node,
damaged day files on one, a wiped node, a stale one, voids, retractions, ends, terms and two expiries. Resets were not tried.

**No figure or verdict differed, and nothing panicked.** One refusal near the horizon named another machine than its twin did.

Three of the twelve runs did not finish. In each, a sealed day file had been damaged unnoticed, and that was found just as a second node was wiped, stale or dead. The shard then stopped, and said why and what to do.
That is right for two faults, but such damage now lies hidden past a start. The scrub begins a minute after a start, and these runs restarted sooner.

A node on which no file could grow, and which had lost a third of its volumes, answered rightly and recovered. With every volume deleted on all nodes, answers were back in 1.3 s.

### Loaded holes could exhaust a node

They are on no account, so only the number of running tasks bounds them. A node of two cores had 256 sources with two years of 8,600 gaps each, and was asked 100 questions at once.
Plain questions, reports, outlines and PromQL peaked at 87 to 154 MiB. With `wait` and a tolerance it was 533 MiB, past the node's 512. A watch's look was priced without its span, and the scheduler lets tiny jobs skip its queue.
The price now grows with the days. The peak became 129 MiB. An account for the holes was not built.

## Waits

These held: voids, reversals, new machines, giving up, shard moves, revoked tokens, site tokens, `partial=true` through two dead nodes, odd parameters, and both clients when their node was killed, stopped or frozen. A restore during a wait was not tried.

One write made 2,000 waits good enough at a node of four cores. The median returned after 14.7 s, and the last after 31, for 9.3 s of processor time. But every wait ends with one try, so that one is no extra work.
What was paid for it now passes to the next in line. The figures became 1.4, 1.7 and 1.2 s. Tries that fail keep their 64th. A larger share on idle nodes was the other choice, but the work falls on other nodes.

## Node keys

Adding, removing a dead or a frozen node, replacing all founders, changing the CA, moving from a shared key, wiping and a wrong file all worked.

| found | done |
|---|---|
| A removal through the removed node ended in an error 4 times of 5, and never in the released program. The node must ask a peer to hear of it, and was refused the connection | Running on for three seconds still failed 7 of 16. Now a node that ran until its removal may connect during the two seconds that its old connections last: 0 of 16 |
| A key that was made for a node, but not yet shown, outlived its removal | The name is revoked whichever key it had |
| A removal before the upgrade has ended revokes nothing, and the node can join again | The older inventory has no room for that. The manual now says so |
| A removed node advised an empty folder, which is refused | It names the new name and key |

## The pace of giving

A delay that is the same at any pace now lets the pace rise, which ends the delay soonest. That is right, but its test had lost the only case at the least pace. It has one again, and tries each pace beside such a delay.
